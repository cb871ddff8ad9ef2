# B123: a replaced origin resumed in a new epoch

**Found by.** The independent tester of the data path.

**Symptom.** An origin was paused and replaced, and its successor and the switch crashed. Registered again, it
served its old store without `Serve`.

**Cause.** A forward from an empty table entitled an origin to that table, even without a lease. The only record of
the takeover was lost with the epoch.

**Fix.** Without a lease, the origin needs the allocator to confirm that it has been endpoint 0 throughout.
Replacing and restoring it raises `metadata_version` twice ([B38](B38-overwritten-endpoints.md)), so a rise of at
most 1 is proof. Reads from an empty table wait for that too. A successor at the very same address, as behind
a NAT, changes no endpoint, so `Serve` raises the version twice itself unless its predecessor has handed over.

At first `Serve` waited only 0.2 s for those updates. A successor that reached no allocator in its whole life left no record.
Now `Serve` fails unless both are acknowledged within 5 s. A successor that has served is thus always on record. A handle without an open
`Client` cannot make them, so `Serve` refuses it unless it is the first origin or follows a handover. The allocators' own
`FAILED_PRECONDITION`, from a cell that lacks switches, was mistaken for such a handle, and now fails `Serve` too.

**Rejected.** Waiting only behind a NAT: two hosts can also share an address that moves between them.

**Test.** `test_origin_without_a_lease_resumes_in_a_new_epoch_unless_it_was_replaced` in
`tests/faults/test_cache_origin.py` fails on f9d3b18. The reproduction script and its control exit with 0.
`test_origin_that_was_replaced_at_the_same_address_does_not_resume` fails without the updates, and its case without allocators
fails without the wait. `test_origin_resumes_after_its_own_late_takeover_record` relied on a `Serve` without allocators. It now
requires the wait, and then the same resumption. `CacheTest.HandleWithoutAClientServesOnlyFirstOrAfterAHandover` and the test of a
closed client in `tests/faults/test_cache_serve.py` cover the refusal.

**Cost.** An origin that loses both its lease and its epoch while the metadata changes twice must call `Serve`
again. After a killed origin or in a later epoch, `Serve` needs a quorum of the allocators, and a handle from an open `Client`.
So does a first `Serve` after two updates of the metadata, which [looks like one after a clear](B304-clear-hides-earlier-origin.md).
