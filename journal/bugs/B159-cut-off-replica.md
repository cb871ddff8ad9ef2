# B159: a cut-off replica delayed a loss notice

Found by the independent tester who checks recorded histories.

**Symptom.** `lost` took 2.2 to 2.3 s when the client's replica was cut off just before the declaration.

**Cause.** The replica kept its watches for 1.2 s, in case of a failover. The client looked the allocation up only at 0.8 and 1.8 s.

**Fix.** A replica that hears no majority ends its watches after 0.25 s without the leader. For a replica that has lost only
the leader, the client also looks up at 1.3 s. That second case has no test.

**Test.** `test_partition_of_the_watched_replica_does_not_delay_the_notice` failed on f9d3b18.

**First case.** `partitioned_replica_delays_lost_notice` takes 1.27 to 1.39 s, and its control passes.

**Cost.** A short partition of a replica makes its watchers list again.
