# B438: an overloaded origin answered few reads if timeouts were short

**Found** by a review of [B437](B437-overload-with-distant-clients.md). Its first-in, first-out queue served requests that had used between half and all of their timeout.
Any delay that the origin could not see then made the reply late: a long round trip, or on starved cores the wait for a CPU or for Python's interpreter lock.
The thread that called the store also read the sockets, so it knew a request's age only to within one call.

**Fix.** The sockets have [a thread of their own](../cache-origin-core.md). Its queue is ordered by deadline, and for one timeout after a request was overdue
it serves the latest deadline first. A served request has then hardly waited.

| Option | Verdict |
|---|---|
| Shed at a quarter of the timeout instead of half | Moves the limit |
| Always the newest first | Starves a batch that would all be answered in time |
| The latest deadline first, only while requests expire | Chosen. With equal timeouts that is the newest, and a long timeout is not starved |

**Test.** `tests/services/store_queue_test.cc`: with a round trip of 0.8 of the timeout, over 90% of the store's calls are answered in time, at 1.25 to 20 times its capacity.
The earlier policy answers none beyond half of the timeout.

**Limit.** `CacheOrigin` calls its store on its caller's thread, in the caller's order, and keeps the earlier policy for writes.
