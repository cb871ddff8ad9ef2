# B393: a cut-off proxy pinned flows to the index of a removed server

**Found by** the developer of the connectors, from a lead of an earlier review.

**Symptom.** A proxy reached no allocator while a server was removed and another got its index. A second proxy moved the flows. After its
restart, they went to the added server.

**Cause.** The first proxy's renewals stored the index from its outdated record, whatever pool the switch had.

**Fix.** A renewal carries the generation that the proxy knows. Under a later pool it extends an existing pin and stores no backend. The proxy
repeats it once it has received that pool, or after 5 s. Without the latter, the independent reviewer showed, a pin that a
[loaded pool](B392-loaded-pool-stays.md) had refused stayed missing (`test_idle_flows_are_pinned_after_a_load_of_a_higher_generation`).

**Test.** `test_outdated_proxy_does_not_pin_flows_to_the_index_of_a_removed_server` in `tests/faults/test_udp_proxy_lost_pins.py` fails without the fix.

**Cost.** Such a proxy cannot restore a pin that has expired or been cleared until it reaches an allocator.
