# B406: `verify` passed while a switch blocked the recovery

**Found by** the independent tester of the operator's tools.

**Symptom.** A switch was cut off during a restore. After `recover`, `verify` found no problem, although no allocation served.

**Cause.** The check skips switches that are down, and ignored that the recovery waited for one of them to remove its earlier bounds.

**Fix.** While a recovery waits for a switch of the cell, the check waits until that is overdue, and then reports the reason that `status` shows.

**Rejected, from reading.** Reporting every recovery in progress: `recover` followed at once by `verify`, as documented, would fail in a healthy fleet.

**Test.** `test_verify_reports_a_switch_that_blocks_a_recovery` in `tests/faults/test_operator_reports.py` fails without the fix.

**Cost.** Right after `recover`, `verify` can take up to about 3 s longer.
