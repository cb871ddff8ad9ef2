# B102: `rack remove` removed part of a rack

**Found.** The independent tester of the operator's tools. A create landed between the check and the removals.

**Cause.** Nothing kept the rack empty after the check.

**Fix.** The command drains each switch, and checks in the answer that it is empty. It removes none until all are, and
after a refusal it ends the drains that it began.

**Test.** `test_refused_rack_removal_removes_no_switch` in `tests/faults/test_switch_removal.py`, which failed before
the fix. The tester's script and its control exit with 0.

**Cost.** One more call for each switch.
