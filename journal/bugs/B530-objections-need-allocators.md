# B530: a proxy that reached a server could not keep it up

**Found** by a review of [U1](U1-switch-decides-flows.md). An objection to a suspected server was a write to the allocation's record. A proxy without allocators or with a
replaced credential could not make it, and one with `--health-interval 0` made it only while the server sent datagrams. Its flows then left a healthy server.

| Option | Verdict |
|---|---|
| One word with a bit for each suspected server, which an objection clears | One capsule for all servers, but with two suspecting proxies one can set the bit again before the other has seen it clear |
| A reserved flow for each server | Both of its rows may be taken |
| Two counters for each server, of objections and of suspicions | Chosen. A reader compares with its last reading, so nothing is ever reset and no clocks are compared |

The 64 words fit the pool's last block, so `balancer serve` grows an older pool without taking memory. The record loses its mask of suspected servers, and the proxy its
backoff of suspicions and its timed reads of the record. The cost is 2.5 capsules a second for each server and proxy.

A proxy with `--health-interval 0` sees the other counter rise and checks that server meanwhile. Objecting without a check would keep dead servers up for ever.
At first those checks were empty datagrams, which a hung server passes, and an existing test failed. So the pool now stores the other proxies' health request.

A proxy that reaches neither its switch nor an allocator cannot be told from a dead one. It sees no change either, so its open flows carry on.
One that has missed the reuse of an index reports on the old server, which can keep a failed successor up: the safe direction.

**Test.** `test_any_proxy_that_reaches_the_switch_keeps_its_server_up` in `tests/faults/balancer/test_udp_proxy_health.py`.
