# B991: `lost` is sometimes late while the leader loses half of its packets (open)

**Found** while measuring [the takeover](../leader-judge.md). It is what remains of B741.

**Symptom.** One of 24 trials had `lost` after 3.2 s and a change of 2.2 s, at a load average near 100. Its logs were not kept.

In fleets of three switches that had just started, 6 of 32 runs of the test missed 2 s. The two whose logs were read took 2.1 and 2.2 s.

**Cause** of those two. The leader took most switches for silent, which suspends the timeouts, also under its successor. And the takeover came only about 2 s after the fleet's start.

**Other candidates.** A successor needs 2 s without loss on its link to the other follower, which had been the lossy one in the trial before. It also waits longer while its own ticks are late, and after a failed attempt.

**Measured** after [B1055](B1055-campaign-against-the-successor.md), with priority over other processes: 10 of 60 runs missed 2 s, by at most 1.2 s. In the six slowest, etcd's faulty leader kept or regained its role.
A campaign failed, probably because the other follower had a later entry, or was ignored by a member that had timed out. The followers could campaign in turn within milliseconds, as after a crash.
That needs Raft's term, which etcd's status lacks, so it would risk B1055 again.

**Test.** `test_leader_that_loses_half_of_its_packets_does_not_delay_the_notice` is an expected failure that usually passes.
