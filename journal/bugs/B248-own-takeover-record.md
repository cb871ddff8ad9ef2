# B248: an origin was fenced by its own takeover record

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** An origin that took over during a pause of the allocators did not resume in the next epoch.

**Cause.** Its two updates were stored after its lease had ended, and counted as a successor's.

**Fix.** An origin records the versions that its own conditional updates create, and counts only the others.

**Test.** `test_origin_does_not_count_its_own_updates_as_a_successor` in `tests/faults/test_cache_origin.py` fails without the fix. Its origin
makes an update for a restoration that fails, after one update of another process. Two earlier tests no longer depend on the fix: `Serve` now waits for its
record (B123), and a renewal of the lease is a read (B380).

**Cost and limits.** An own update with an unknown outcome counts as foreign.
