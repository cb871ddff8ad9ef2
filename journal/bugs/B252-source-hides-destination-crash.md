# B252: A crashed destination's loss notice waited for a source that could not report

**Found** by the independent reviewer of the switch's fixes. No notice came in 25 s.

**Cause.** The contents are lost only if the source has sealed. The leader learned that over TCP alone, while heartbeats kept
the source live.

**Fix.** A heartbeat lists the switch's sealed moves, or a random sample of 32, and the leader accumulates them.

**Test.** `test_loss_of_a_destination_is_declared_while_the_source_only_sends_heartbeats` failed without the fix.

**Cost.** About 15 bytes in a heartbeat for each sealed move. A source of 0.2.0 sends none.
