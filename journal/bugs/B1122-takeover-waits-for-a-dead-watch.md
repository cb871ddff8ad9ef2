# B1122: a takeover waited 250 ms for a watch on a stopped member

**Found by** the margins of the History scenarios. Their failovers took 450 to 660 ms, but a few took 780 to 805 ms of the allowed 1,000.

**Cause.** An allocator that has just restarted watches another etcd member for 2 to 3 s. If that member stops with the leader, the watch misses the last transaction.
The winner of the election then gave it 250 ms to catch up, although it had already had 400 ms. That happened in 7 of 70 failovers that followed a restart.
Together with a second round of etcd's election, which 1 of those 70 had, it would exceed 1 s.

**Fix.** The 250 ms count from the last head of the former leader, and end at least 30 ms after the election. The slowest of 36 such elections then ended after 506 ms, against 740 ms.

**Cost.** A live watch that is more than 430 ms behind now causes a read of the ledger. Before, it had to be 650 ms behind.

**Test.** `FollowerTest.ATakeoverDoesNotWaitForAWatchThatHasLongMissedTheLastHead`.
