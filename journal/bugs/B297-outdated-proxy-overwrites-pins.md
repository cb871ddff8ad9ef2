# B297: a proxy overwrote pins to a server that it had not heard of

**Found by.** The independent tester of the clients.

**Symptom.** A proxy that reached no allocator moved the flows of an added server.

**Cause.** It waited only 100 ms for the server that the switch had named. Then it followed its hash and overwrote the pin.

**Fix.** The flow waits until a read of the record that began after the reply has ended. Only a server that is still absent has been removed.

**Test.** `test_proxy_does_not_override_a_pin_to_a_server_that_it_has_not_heard_of` in `tests/faults/test_udp_proxy_flows.py`.

**Cost.** Without an allocator those flows get no answer from that proxy.
