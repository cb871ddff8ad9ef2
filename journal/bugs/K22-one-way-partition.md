# K22: failover took 1.8 s after a one-way partition

Known from [the history check between machines](../history-checker.md).

**Symptom.** In a network namespace with 4% loss, three partitions in a row took 1.7, 1.8 and 22 s on f9d3b18.

**Cause.** The leader heard no switch and no replica, but went on leading. It stepped down after 1.4 s, or up to 30 s after
the previous time. The test's filter evidently misses the replies on the leader's own connections to etcd, so it still
commits. Whether the runs between machines had the same cause is not known.

**Fix.** A leader that stops hearing most replicas and most of its switches names a successor after about 0.4 s.

**Wrong guess.** The leader's claims postpone elections, so it now makes none while it hears no majority. That alone left
1.8 s. It was kept for a leader that cannot commit.

**Test.** `test_one_way_partition_of_the_leader_with_packet_loss` failed before, and now also runs with those replies
dropped. Twenty measured failovers took 0.41 to 0.59 s. Nothing was measured with added delay or between machines.

**Cost.** A leader whose link fails for 0.4 s is replaced.
