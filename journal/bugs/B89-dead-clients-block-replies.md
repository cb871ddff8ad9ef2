# B89: dead clients blocked the replies of a UDP proxy

**Found by.** The independent tester of the proxies.

**Symptom.** Two powered-off clients cost the others 87% of their datagrams.

**Cause.** Datagrams that waited for ARP filled the send buffer of the listening socket.

**Fix.** Every socket of the proxy sends through `SendAdmission`.

**Test.** `test_clients_that_are_powered_off_block_no_reply_to_another` in `tests/faults/test_udp_proxy_health.py`
fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** None measured.
