# B1165: a resumed etcd member served no read for 30 s (open)

**Found** once in 20 runs of `tests/history/run --transport faulty_agent lossy_leader_pause`, at a load average over 85.

**Symptom.** After a pause of 1.5 s at 4% packet loss, the former leader's member answered no linearizable read of the launcher for 30 s. Its allocator had learned the new etcd leader, and the other two kept working.

**Cause.** Unknown. The launcher's own connection is not ruled out.

**Repeats.** 36 runs of the scenario on plain UDP, with priority over other processes, all passed. One other run of the 20 had a failover of 1.06 s while the allocators waited for a core, so L11's test is not restored.
