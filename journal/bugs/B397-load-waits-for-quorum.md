# B397: a balancer's clear or load waited for the cell's quorum

**Found by** the independent tester who checked request histories. The second fix of [B292](B292-bypass-follows-evicted-pin.md) caused it.

**Symptom.** While most switches of a cell were paused, loads of an allocation with two endpoints on a healthy switch hung. They succeed in 0.2.0.

**Cause.** The command is recorded with an update, and the cell began no update without a quorum of its switches.

**Fix.** An update that only records the command needs no quorum. The leader still tells the switches that it reaches, but does not wait for
a quorum that it knows to be missing. The quorum serves to detect a rollback, and the count matters only within the epoch, whose switch is among those that are told.

**Test.** `MemoryChangeTest.OnlyItsRecordIsAnsweredWithoutTheQuorumOfTheCell` fails without the fix.

**First version.** It waited 0.5 s for each record. The independent reviewer found that 64 of 100 concurrent loads then timed out.

**Cost.** Without a quorum, the record can be answered just before any switch has heard of it.
