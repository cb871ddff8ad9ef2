# T1: the history check excused too much

**Found by** the independent review of the checks, by reading.

| Gap | Now | Test |
|---|---|---|
| A stall of the machine made a lost epoch inconclusive | A loss without a switch fault is always a violation | `CheckerTest.NoStallExcusesALoss`, which failed before |
| CI passed with any number of inconclusive scenarios | More than eight fail it | `test_required_tests.py` |
| A history with no capsule, call or list passed, as did a drain scenario with no drain | Each is a `coverage` violation | The existing check of required statistics |

No stall ever excused a wrong answer. With these rules all 49 scenarios passed once, on three cores of a busy machine.

## What remains

- A capsule without an answer is still inconclusive if the machine stalled for half of its timeout. A stall does cause that.
- A P4 miss of any size is still inconclusive if the echo's p99 reaches 0.5 ms, or the allocators waited for a CPU for 1% of
  the run. A stricter rule needs runs on an idle machine to show that it is stable, and none was available.
