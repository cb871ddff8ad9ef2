# B943: a new request was too old just after a recovery

**Found by** CI: `test_recovery_takes_the_time_from_a_switch_that_the_backup_lacks` failed once, when the command after `capsule recover` got `UNKNOWN`. Nothing ran twice.

**Cause.** A recovery can advance the fleet's clock beyond the wall clock, and the leader then refuses request IDs from before the recovery. The other replicas adopt that time from the store,
up to two intervals of 400 ms later, and then lag by the age of the record that they read. A client that took its time from one of them made an ID that was too old.

**Fix.** If the fleet's clock is ahead of the wall clock, the recovery waits three intervals before it ends the halt, and three before it answers. The first wait alone left 4 failures in 24 runs, because of the lag.

**Cost.** Such a recovery takes 2.4 s longer. A replica that cannot read the store for that long still gives out an old time, and its clients get `UNKNOWN`, as in B398.

**Test.** That test now also compares the replicas' times. It failed 11 of 12 runs without the fix.
