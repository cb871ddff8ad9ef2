# B829: `recover --keep-credentials` hid a usage gap

**Found by** the tester of the operator's tools. A tenant without allocations in the backup lost its word-hours, and `gap_count` stayed 0.

**Cause.** The count rose only in the revocation of credentials, which the option skips.

**Fix.** Every recovery counts the gap in a pass of its own. A record names the halt that it has counted, so a repeated call no longer counts it twice (part of J14).

**Test.** `test_recovery_counts_one_usage_gap` in `tests/faults/store/test_recovery_evidence.py`.

**Cost.** A recovery writes each tenant record once more.
