# B680: after a resize, the origin's record of a cache's rows is wrong

**Problem.** A shrink merges seeds by their maximum, but `RowPlanner` kept the parent's seed and dropped the child's read counts. Items that no read could find
kept their rows and weights, and hot items had the weight 0. After a growth, both halves of a bucket listed the same members, so a new seed for one evicted the
record of the other's keys. No answer was wrong. A cache that shrank once an hour hit 86 to 88% where its model hit 91%.

**Fix.** `SetRowCount` splits and merges seeds as the switch does, drops the items whose seed has changed, and derives members and missing counts from the rest. The
daily cycle in [elastic-allocations.md](../elastic-allocations.md) rose from 87.8% to 89.3% hits (one run each).

**Test.** `RowPlannerTest.AResizeKeepsTheRecordOfExactlyTheItemsThatReadsStillFind`.
