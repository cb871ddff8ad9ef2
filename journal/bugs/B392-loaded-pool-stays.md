# B392: the loaded pool of another balancer stayed in the switch

**Found by** the developer of the connectors, from a lead of an earlier review, and separately by the independent tester of the clients,
whose drain, addition and removal after such a load now take effect.

**Symptom.** A balancer was deleted, created again and loaded with its earlier snapshot. New flows went to a drained server, also after a proxy's start.

**Cause.** A pool's generation is the `metadata_version` of its balancer. An update took an equal or higher generation in the switch for a
complete update of its own balancer, and wrote nothing.

**Fix.** `RestorePool`, which `Open` and every blocking change call, reads all slots if the generation is higher, or equal after a clear or a load.
It then confirms the record with the allocators, so no word of the balancer's own pools can be later. It lowers the higher words by compare-and-swap,
resets the generation, and the update follows. A running process does this after each clear or load.

**Failed attempt.** The first version trusted `ConfirmRecord`, which is always true for a handle without a `Client`. An outdated one would have replaced
a later pool. Such a handle now repairs nothing (`OutdatedHandleWithoutAClientKeepsALaterPool`).

**Limit.** With a single endpoint the allocator counts no load. A higher generation then stays until the next `Open` or change, and an equal one until the next change.

**Test.** The four cases of `test_stored_pool_replaces_the_loaded_pool_of_another_balancer` in `tests/faults/test_udp_proxy_lost_pins.py` fail without the fix.

**Cost.** One more round trip for `Open` and each change. `Open` reads 1,024 slots if the balancer has ever been cleared or loaded, and then waits up to 2 s for the allocators.
