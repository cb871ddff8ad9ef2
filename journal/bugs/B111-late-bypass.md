# B111: a cache read waited 200 ms for a silent switch

**Found by.** The independent tester of the services.

**Symptom.** Over UDP, reads bypassed a paused switch after 200 ms instead of 100.

**Cause.** The deadline was checked only when a retransmission was due, and those back off.

**Fix.** The next check is no later than the deadline. The first check still follows the retransmission timeout,
which exceeds 100 ms only if round trips have recently taken about that long.

**Test.** `test_read_over_udp_bypasses_a_silent_switch_after_100_ms` in `tests/faults/test_cache_waits.py` was an
expected failure before. The reproduction script and its control exit with 0.

**Cost.** None.
