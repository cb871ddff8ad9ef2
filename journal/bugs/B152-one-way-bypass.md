# B152: One-way capsules that bypassed the switch were not delivered

**Found** by an independent tester of the data path. 200 packets completed as `kSent`, and none arrived.

**Cause.** An endpoint holds a new stream's forwards until the sender answers a clock query. The capsules had completed,
so nobody polled the channel.

**Fix.** The first such capsules for an endpoint stay pending until its query is answered, and `Flush` waits up to 50 ms
for it. An idempotent one needs no query. A sent bypass also no longer turns into `kLost`.

**Test.** `BypassTest.IdempotentOneWayCapsuleNeedsNoPoll` and `OtherOneWayCapsuleStaysPendingUntilTheClockQuery`. Both
failed without the fix. The script `one_way_bypass_needs_poll` exits with 2, and its control with 0: its backend starts
to read only after the sender has seen every completion, so the capsules now time out instead of completing as `kSent`.
Delivering them without the query would break at most once across a restart of the endpoint. With a backend that reads
meanwhile, 200 of 200 arrive.

**Cost.** The first one-way bypass to an endpoint completes up to a round trip and 10 ms later. A new value of the
execution time, which a 0.2.0 endpoint still answers with a query.

**Remaining.** After a restart of the endpoint, or a timeout, held capsules wait for the next use of the channel.

**Review.** `Flush` waited only for the first endpoint's query. It now waits for all:
`BypassTest.FlushWaitsForTheClockQueryOfEveryEndpoint`.
