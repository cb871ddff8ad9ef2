# B990: a deposed leader took the leadership back within 0.1 s

**Found** in the logs of [the first takeovers](../leader-judge.md) from a leader that still ran.

**Symptom.** A leader that heard no other allocator, but reached the store, campaigned right after it had lost. That cost a second failover, or restored the faulty leader.

**Cause.** A follower shortens its timeout by the time since it last read the head. After a term, that time dated from before the term, so only the minimum of 60 ms remained, which is less than the interval of renewals.

**Fix.** The end of the term counts as a read. A first fix took the term's last commit, which is old after a stall.

**Test.** `FailoverTest.ADeposedLeaderThatHearsNoClaimDoesNotTakeTheLeadershipBack`.

**J24,** failovers of 1.1 to 1.8 s between machines, may have had this cause, which is not confirmed. Each allocator now logs every change of etcd's leader, and every handover with its reason.
