# B44: a proxy did not pin its own choice of server

**Found by.** The independent tester of the proxies.

**Symptom.** After a server had failed and recovered, or was replaced, a second or restarted proxy sent open flows
elsewhere.

**Cause.** Where the switch's backend was unusable, the proxy chose another and told nobody.

**Fix.** The proxy writes its flow's server to the switch, with a new variant of the program: at once if it chose
the server itself, after a lost renewal, and in a new epoch. If the switch names a backend that the proxy does not
know, the flow first waits up to 100 ms for the pool's record.

**Test.** `test_flow_that_moved_is_pinned_to_its_new_server` in `tests/faults/test_udp_proxy_flows.py` fails on
f9d3b18 in both cases. Both reproduction scripts and their controls exit with 0.

**Cost.** A flow of a removed server can wait those 100 ms.
