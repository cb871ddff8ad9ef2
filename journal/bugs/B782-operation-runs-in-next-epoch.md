# B782, B786: an operation ran in an epoch that its caller had not adopted

**Found** by the tester of the client libraries. An asyncio task checked `allocation.epoch` and called, another task adopted, and
the call ran in the zeroed memory. In Go, 27,231 of 60,000 queued calls did. And when two parts of a program had opened one
allocation, the adoption of one gave the other ticket 1 after ticket 100.

**Cause.** The adopted epoch was one field of the route, which all handles of a client share and a channel reads at submission.
The same gap was in the blocking Python batches, in calls that wait for a channel's lock, in the later steps of cache operations, and in
the memory calls that asyncio runs on its executor.

**Fix.** Each open has its own `HandleState`. The route keeps the highest adopted epoch, so the probes and the flows are as before.
A channel gives a capsule the lowest of its handle's epoch and of an `EpochLimit`, which every queue sets to the epoch of the call. A capsule
of an earlier epoch gets a flow without a switch, so it completes as lost or bypasses, exactly as before the adoption.
The methods of `capsule.aio` are plain functions that return a coroutine, because `create_task` and `gather` start one only in a later turn.
`OpenShards` returns the given handle as its own shard. Only the history recorder adopted through a second handle.

**Rejected.** A route for each handle: credits would be per handle, and a capsule that outlives its handle would miss a loss.
A comparison in each binding: Go's check races with the adoption, and cache reads would fail instead of going to the origin.

**Tests.** `python/test_epochs.py`, and Go's `TestOperationStaysInTheEpochOfItsCallAndHandle`.

**Cost.** One comparison for each capsule, and one more load for a handle that has adopted an epoch. A handle has 40 bytes, not 24.
A Go operation makes one more C call. A program that adopted through another handle than it uses must change.
