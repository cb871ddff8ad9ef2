# J35: an overloaded CacheOrigin answered few writes in time

**Found** in the limits of [B437](B437-overload-with-distant-clients.md) and [B438](B438-overload-at-short-timeouts.md).

**Cause.** Its writes waited between half and all of their timeout. It also cannot see how long a write has waited in the socket during the previous batch of store calls, which is as long again.

**Fix.** It runs on its caller's thread and in its caller's order, so it cannot serve the newest write first. Instead, if a write that arrived after the first overdue one is overdue too,
writes wait for only an eighth of their timeout, which keeps the batches short too. That limit ends after 1 timeout, and doubles up to 16. One stall does not start it.

The share of the store's capacity whose replies are in time, in a simulated event loop with a timeout of 1 s and calls of 20 ms:

| Offered load | Round trip of 0 | 200 ms | 700 ms |
|---|---|---|---|
| 1.25 times the capacity | 28% before, 99% after | 2%, 92% | 1%, 76% |
| 2 times | 12%, 99% | 1%, 95% | 0%, 88% |
| 20 times | 7%, 99% | 0%, 96% | 0%, 93% |

On real processes, with the same store and one run of 40 s each, 1,631 of at most 2,000 writes succeeded before and 1,912 after at twice the capacity, and 463 and 1,869 at ten times.

**Tests.** `OverloadPolicyTest.RoundTripMayExceedHalfOfTimeout` and `BlockingClientsStopFailingAfterAnOverload`.

**Cost.** For up to 16 timeouts after a long overload, writes that wait over an eighth of their timeout are refused. The store stays busy.
