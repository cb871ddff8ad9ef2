# K25: a flood without a dominant sender displaced a neighbor's capsules (partly fixed)

**Found by** the project's own measurements.

**Symptom.** On two cores, a neighbor lost 10 to 34 of 500 one-way capsules to a flood of merged, malformed datagrams from 128 sockets.

**Cause.** A datagram without a request formed no class, and the detector ignored backlogs of merged messages. Both stayed in the shared
receive queue, which overflows whenever the packet thread waits for its core.

**Fix.** Messages without a valid magic are a class, and invalid records count as unknown tokens. Both classes are also found among merged messages,
and keep their queue while the flood lasts. Handovers, fragments and bundles are never steered.

**Test.** `test_flood_without_a_dominant_sender_costs_a_neighbor_no_capsule` in `tests/faults/test_overload.py`. It failed in 3 of 3 runs without the fix.

**Cost.** The packet thread parses eight datagrams of each full receive of merged messages.

**Still open.**

| Case | Result |
|---|---|
| Eight tenants flood with valid tokens | The neighbor lost 4 to 148 of 500. This case of the test is an expected failure. With a queue for each tenant that dominates a merged backlog, it lost none in three runs and 83 in a fourth. That was not kept, also because it would move ordinary batched traffic to the low-priority threads after a stall |
| Floods of fragments, bundles, handovers or bare headers | Not tried |
| `fanout` over UDP on two cores | Not reproduced: the history scenario passed in 2 of 2 runs |
| A change to over 128 destinations | The outbox then makes its sends at once, and loses nothing. With 290,000 forwards/s over UDP on four cores, a neighbor lost no capsule. Its p99 rose from 0.4 to 1.0 ms with 16 allocations of 16 endpoints, and from 1.0 to 4.5 ms in the case that also resizes 500 allocations. Nothing was changed |

**A queue for each tenant before any flood** was costed, and not built. Only that protects a neighbor while the packet thread waits for its core.
But one `recvmmsg` then no longer serves all tenants: with 15 sockets behind epoll, a receive took 1.6 to 1.7 us for a single datagram instead of 1.0 to 1.1, and 1.0 us instead of 0.4 to 0.5 for each of 15 (three runs).
Every new token would also need a new filter, which stops the packet thread for 0.3 ms. A fixed hash of the token needs none, but with 16 queues a neighbor shares one with some of eight flooders in 40% of the cases.
