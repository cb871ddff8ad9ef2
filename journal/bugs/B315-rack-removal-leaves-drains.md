# B315: a refused rack removal left its switches draining

**Found by** a reviewer, by reading. The test reproduced it.

**Cause.** `rack remove` drains every switch first, and ended those drains only if that step failed. A refused removal, such as of a
switch that is down and not fenced, left the healthy ones out of service.

**Fix.** Any failure ends the drains that the command has begun. The error names the switches for which that failed too.

**Test.** `test_refused_rack_removal_leaves_no_switch_draining` failed without the fix.

**Limits.** A command that is killed leaves its drains. `rack add` ends them.
