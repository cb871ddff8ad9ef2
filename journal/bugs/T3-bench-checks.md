# T3: two checks of `capsule bench` could not fail

**Found by** the independent review of the checks, by reading.

| Gap | Now |
|---|---|
| Any number of a cache origin's errors counted as `declined`, and the run passed | Without faults, more than 0.1% of declined capsules is a violation |
| P4 passed when no bystander had enough answers for a comparison | A violation if the run has no faults and 4 s of interleaved churn, which a comparison needs. Otherwise the report warns that P4 was not checked |

The limit of 0.1% is a judgment. Zero would fail a run in which one stall of the machine expires an origin's lease.
Runs with faults still have no limit.

`FinalChecksTest` has a test for each row, and both failed before the change. A workload with churn and under about 2,000
capsules a second in all now fails, unless it sets `churn.interleave = false`.
