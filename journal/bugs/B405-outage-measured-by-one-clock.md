# B405: one corrected clock falsified the length of an outage

**Found by** the independent reviewer of [B299](B299-word-hours-follow-clock-offset.md)'s fix, which caused it.

**Symptom.** A follower's clock was 600 s slow, and correct after a power loss of every node. It became the leader, and billed 626 s for 27 s.

**Cause.** It measured the outage by its own wall clock and the offset that it had stored.

**Fix.** Heartbeats have the sender's wall clock, and the median of the replicas' measurements counts. With fewer than three, the own one does.

**Test.** `test_outage_ignores_one_clock_that_is_set_at_its_boot` in `tests/faults/test_wall_clock_steps.py` fails without the fix.

**Cost.** One field in the heartbeat.
