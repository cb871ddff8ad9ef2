# B363: a long-queued request got `UNKNOWN`

**Found by** the independent tester who checked request histories.

**Symptom.** A create waited for longer than its cell keeps results. A failover ended it with `UNKNOWN`. With two cells, a repeat got
`UNKNOWN` without any fault, and the request was granted afterwards.

**Cause.** Its deadline and the refusals of its earlier attempts were dropped like any result, so its ID counted as too old.

**Fix.** Every 4 s the leader stores the deadline again, with the entry of [B221](B221-queued-growth-changes-cell.md) that says that the request has not run. The result
follows those, and so outlasts them. They do not count after a recovery. A cell that knows the attempt in the queue sends a first
attempt straight there, so the other cells need to remember nothing.

**Rejected.** Taking the deadline itself as proof. It moves between cells, and can arrive after a copy of the result.

**Test.** `tests/faults/test_long_queued_requests.py` failed without the fix. It also checks that a late copy does not run again.

**Cost.** Two short entries every 4 s for each queued request.

**Transferred home cell.** A create that waits there starts in another cell, so its repeat still got `UNKNOWN`. Passing that repeat on is unsafe:
it may have run in the first cell, before the transfer. It is now passed on with `requires_earlier_copy`, so it can join the waiting copy and never starts one.

That alone left narrower cases, such as a repeat after the quota was lifted. So before any create of a fleet with several cells gets `UNKNOWN`, the front end
cancels its attempts in every cell. That costs up to four rounds, and gives `UNAVAILABLE` while a cell does not answer. The last two tests of that file fail without the two fixes.
