# B228: a pause under 1 s lost a switch's state

Found by the simulator (seeds 140 and 1052) once its harmless pause was raised from 200 to 999 ms.

**Cause.** The timeout ran from the last heartbeat, and allowed 100 ms until the next probe. After a pause or an election the
leader probes later than that. From reading: a leader that resumed also ticked before it read the answers in its queue.

**Fix.** The timeout also needs 1.05 s since the first unanswered probe, and is longer for 20 ms after a late tick.

**Test.** `PartitionTest.APauseOfTheLeaderDoesNotLengthenThatOfASwitch`, which failed without the fix. Seeds 140, 1000 to 1299
and 700000 to 700299 pass.

**Cost.** A loss notice is later by as much as the leader's probe was.
