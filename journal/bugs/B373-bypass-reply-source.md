# B373: a wildcard endpoint answered a bypass from another address

**Found by** the independent tester of the data plane and clients.

**Symptom.** An origin listened on 0.0.0.0 and was registered under its host's second address. While the switch was silent, a client behind a
stateful firewall got no answer.

**Cause.** An endpoint sent from the kernel's default source address.

**Fix.** Such an endpoint reads the destination of a bypass with `IP_PKTINFO`. If that is not the default source for the client, it sends the
clock query and the reply from there by plain UDP. All other output takes the same path as before.

**Rejected.** Taking the source from the allocation's endpoints, which is wrong behind a NAT and with two registered addresses.

**Test.** `test_wildcard_origin_answers_a_bypass_from_its_registered_address` in `tests/faults/test_endpoint_delivery.py` fails without the fix.

**Cost.** Those replies take one system call each. A wildcard endpoint gets a control message with each UDP receive.
