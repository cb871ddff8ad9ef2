# B1327: a slow failover after a partition had healed (open, seen once)

**Found by** the tester of the [independent check](../independent-check.md#the-check-after-the-last-fixes), with seed 71003.

**Symptom.** The leader was killed 3.8 s after a partition of 1.1 s had healed. The failover took 1.7 s, and the promise is under 1 s.

**Suspected cause.** By etcd's logs, a raft stream between the two surviving members stayed dead for 5 s after the partition.
[B294](B294-third-member-waits-during-partition.md) names only a partition that lasts.

**Not reproduced** in 40 tries of three variants of a script that cuts an allocator off, heals the network and kills an allocator. It was not tried under the load of the recorded run.

**No fix was tried, and there is no test,** because no trigger is known that repeats it.
