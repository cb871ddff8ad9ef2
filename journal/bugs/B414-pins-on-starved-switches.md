# B414: "a pinned flow lost its row" on starved switches

**Found by** `switches-1000.toml` with another seed: two wrong answers in 4 million, without faults. Both allocations had been changed twice.

**Cause.** It is [B413](B413-moves-advance-time.md). Each move between starved switches advanced `time` by a message delay. The benchmark's flows have an idle
timeout of 4 s and are checked for 3.6 s, so a gain of 0.4 s expires a pin that must still exist.

**Reproduction.** The main job rarely shows it, because it needs a flow that is idle for nearly the timeout, across a slow move. This workload has mostly such flows. Run it on 4 cores:

```toml
name = "starved"
duration_s = 30
max_p99_ms = 100000
fleet = { switches = 64, racks = 16, switch_cores = 1, control_cores = 1 }
tenants = { count = 600, mix = { load_balancer = 1 }, target_utilization = 0.3 }
traffic = { rate_per_switch = 600, key_count = 300, key_zipf = 0 }
churn = { rate = 300, interleave = false, mix = { grow = 0.2, shrink = 0.1, move = 0.7 } }
```

| Build | Switches | Moves | Checked answers | "A pinned flow lost its row" |
|---|---|---|---|---|
| 4acd51a | 64 | 2,519 | 1.15 M | 1,698 wrong answers; all that were listed had this error, at version 2 or 3 |
| bfa492a6, with the fix of B413 | 64 | 2,503 | 1.15 M | 0 |
| The same, seed 2 | 96 | 874 | 1.68 M | 0 |
| The same, seed 3 | 96 | 1,646 | 1.54 M | 0 |

**Wrong guess.** That a starved packet thread executes capsules with a time that it read before it was preempted. It reads the clock after it has received a batch.
Any new input path must keep that order.

**Not run.** `switches-1000.toml` itself, which needs the whole machine.
