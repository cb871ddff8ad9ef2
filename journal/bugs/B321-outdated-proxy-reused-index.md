# B321: an outdated proxy sent new flows to a removed server

**Found by.** The developer of B297's fix, by reading, and then reproduced.

**Symptom.** A proxy reached no allocator while a server was removed and another got its index. It sent the new server's flows to the removed one.

**Cause.** A lookup returned only an index, which the proxy resolved by its outdated record.

**Fix.** A lookup also returns the generation of the switch's pool. If that is newer than the proxy's record, the flow waits for a read of the record.

**Test.** `test_proxy_does_not_override_a_pin_to_a_server_that_it_has_not_heard_of` in `tests/faults/test_udp_proxy_flows.py`, with a reused index.

**Cost.** A proxy that has missed a change of the pool opens no flow until it reaches the allocators. Its open flows keep their server, even a removed one.
