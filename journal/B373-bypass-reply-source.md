# B373: a wildcard endpoint answers a bypass from another address (open)

**Found by** the independent tester of the data plane and clients.

**Symptom.** An origin listened on 0.0.0.0 and was registered under its host's second address. While the switch was silent, a client behind a
stateful firewall got no answer.

**Cause.** An endpoint sends from the kernel's default source address.

**Fix.** None was tried. It needs `IP_PKTINFO` in the batched socket and the same on the host agent's path. An endpoint that listens on its registered address is not affected.

**Test.** `test_wildcard_origin_answers_a_bypass_from_its_registered_address` in `tests/faults/test_endpoint_delivery.py` is the expected failure.
