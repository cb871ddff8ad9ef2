# B203: a read with reset that timed out lost its counts

**Found by** the independent tester of the clients.

**Symptom.** The clear had run, and no later report had the 1,000 acknowledged additions.

**Cause.** `HeavyHitters::Read` did not keep the request ID, which alone retrieves the switch's snapshot.

**Fix.** The object keeps the ID of each reset with an unknown outcome, and the next reset in that epoch repeats it. If the
snapshot has been dropped by then, that call fails with `kUnknown`.

**Test.** `test_next_reset_reports_the_counts_of_one_that_timed_out` in `tests/faults/test_heavy_hitters.py` fails without the fix.

**Cost.** One more round trip to an allocator for each reset, for the ID's time.
