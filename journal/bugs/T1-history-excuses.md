# T1: the history check excused too much

**Found by** the independent review of the checks, by reading.

| Gap | Now | Test |
|---|---|---|
| A stall of the machine made a lost epoch inconclusive | A loss without a switch fault is always a violation | `CheckerTest.NoStallExcusesALoss`, which failed before |
| CI passed with any number of inconclusive scenarios | More than eight fail it | `test_required_tests.py` |
| A history with no capsule, call or list passed, as did a drain scenario with no drain | Each is a `coverage` violation | The existing check of required statistics |
| A pause explained a loss if it lasted over 1 s together with any stall of the recorder around it | Only the time in which that switch was certainly stopped counts | `OnlyTheCertainPartOfAPauseExplainsALoss` |
| A stall made a healthy switch's refusal, such as `rejected`, inconclusive | A stall explains only `timeout` or `unavailable` after over 200 ms | `AStallExplainsATimeoutButNoRefusal` |
| On a busy machine, too few samples for P4 were inconclusive | Always a violation | `NoStallExcusesTooFewSamples` |
| On a busy machine, a P4 miss of any size was inconclusive | A violation if it exceeds the longest delay that the recorder measured | `RejectsAnExcessBeyondTheLongestWaitForACpu` |
| A scenario passed if its faults gave a check nothing to examine | Crashes require notices, a leader's fault a failover, a short pause that it stayed short, and likewise for quotas, queues, caches, snapshots and P4 | `Scenario::ListRequiredStatistics` |

## What remains

- A capsule that times out is inconclusive if the machine stalled for half of its timeout. A stall does cause that.
- Only `bystander_latency` compares the latencies of P4, and CI lists it but passes if it is inconclusive.
  [K21](K21-bystander-latency.md) is open, so that comparison can miss on any busy machine.

The first coverage rule required a checked failover after every fault of the leader. That was wrong for `short_pause`: its
pause of 200 ms was followed 0.99 s later by a pause of all nodes, and the check needs a quorum for 1 s. The rule now applies
to faults of at least 1 s.
