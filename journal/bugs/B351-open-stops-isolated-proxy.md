# B351: opening a balancer stops a proxy that reaches no allocator (partly open)

**Found by** the independent reviewer of the connectors. B321's fix caused it.

**Symptom.** A proxy reached no allocator, and another set the override mark. After `balancer show`, the first answered no new flow.

**Cause.** The mark raises `metadata_version`, and `LoadBalancer::Open` writes the pool with that version as its generation. The isolated proxy
cannot tell that from a change of the servers, and waits.

**Fix.** `balancer show` reads only the record.

**Still open.** The start of another proxy still writes the generation. It cannot skip that: equal slots do not show that no index was reused
in the versions that it has not seen, and a pool word has no room for that in a form that 0.2.0 orders correctly. Not waiting would bring B321 back.

**Test.** The case `show` of `test_command_does_not_stop_a_proxy_without_allocators` in `tests/faults/test_udp_proxy_agreement.py` fails without
the fix. The cases `serve` and `drain`, a change that the proxy misses, are the expected failures.

**Since [only the switch decides](U1-switch-decides-flows.md),** the pool has a version of its own, and the case `serve` passes. A proxy that has missed a change of the
servers still waits, because an answer names an index and not an address. A server that goes down or comes up is now such a change.

**Considered, from reading.** The free byte of the completion word could hold the sum of the removal counts, but it wraps, and a server that goes down changes it. A version and an address
for each index would do, but take 128 more words in every balancer, and a second way for a proxy to trust an answer.
