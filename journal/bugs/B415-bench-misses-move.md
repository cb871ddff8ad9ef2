# B415: the benchmark blamed a loss on a switch that had no fault

**Symptom.** In two runs with 48 switches, `capsule bench` reported "lost with no fault of its switch". The audit log showed that the loss was right.

**Cause.** A move had completed just as the allocators lost their quorum, so no watch showed it. The clients followed the redirect, and the
destination was then killed. The checker knew only the switches that watches had named.

**Fix.** The workers report redirects to the checker (`Allocation::GetRedirectAddress`), which applies the same rules to that switch, with the
limit of 2 s. Excusing every loss during an outage was rejected, because it would hide needless ones.

**Test.** `loadgen/notice_checker_test.cc`. The original runs were not reproduced.
