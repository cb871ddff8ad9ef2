# The time of CI

`.ci/run` took 1,184 s on 32 idle cores. The aim is 900 s.

| Stage | Seconds | Use of the cores |
|---|---|---|
| Release build | 130 | Full |
| Tests but for the history scenarios | 92 | The longest, 68 s, started last |
| History scenarios, one at a time | 311 | A few cores |
| ASan and TSan builds and tests | 244 | 6,400 core-seconds |
| Safeguard check, then clang-tidy | 400 | The first builds and runs one mutant at a time |

| Option | Estimated gain | Choice |
|---|---|---|
| One history scenario for each 10 cores, by ctest's processor affinity | 200 s | Taken. Each has a network namespace or addresses of its own. They still share the disk, and `bystander_latency` runs alone |
| Safeguards and clang-tidy beside the sanitizers | 150 s | Taken. The linter has the lowest priority |
| The longest test first | 20 s | Taken |
| Compile or lint beside the history scenarios | Up to 150 s | Rejected: a time limit that is missed on a loaded machine is inconclusive, which checks less |
| Lint only changed files | 280 s | Rejected: a header changes the result of files that include it |

The gains are computed from the stages above, not measured. Nine scenarios that take 94 s in all passed in 35 s,
three at a time, and none was inconclusive.

## Tests of `capsule bench` on a starved host

Two tests require that every scheduled capsule is verified. With six copies of one's workload on two busy cores, five
failed, in four ways: capsules that were sent too late or that a congested channel refused, timeouts, unavailable
switches, and bypasses after 100 ms. Most of these are the product's intended answers to delay, so no setting of the
generator makes the assertion independent of speed, and accepting them would also accept a switch that drops capsules.
These tests now get cores of their own too, for about 15 s more. Other tests can no longer starve them, but other
programs can.

## From 40 minutes

With the fault tests, `.ci/run` had grown to 2,380 s. The figures are from single runs.

| Change | Before | After |
|---|---|---|
| Eight sources in a translation unit | 3,540 core-seconds for a build at -O1 | 1,840. Only eight names collided |
| clang-tidy on those units | Not measured again | 172 s |
| One ctest entry for each fault case, on any core | Eight files at a time; 7,185 s of cases in all | 180 s for 618 cases |
| Cases that load their cores run beside the history scenarios, on four cores each | | 306 s for both |

Under a load average of 140, 631 of 632 shared cases behaved as on cores of their own. The other measures a deadline under load, so its file got its own cores.

**What failed.** The cases that starve a switch lose it when several run at once, although each has its own four cores. The first guess was that the version check
refused the monitor's reports, and was wrong. They run in turn again, as they did within their file. Why they disturb each other is unknown.

## One start state for the fault tests

Several runs each failed on another of the 661 cases, so the state of 389 fleets with three allocators was recorded when `start_fleet` returned, at load averages of 100 to 340.

| What could vary | Found | Choice |
|---|---|---|
| The ledger's leader | Always allocator 1, in term 1 | No change |
| etcd's leader | Another member in 20-23% of the starts. The leadership then moved during the test, which pauses writes | Wait for the move: 0.4 s at the median |
| Leases, and the followers' `/readyz` | Not counted | Wait for both |
| The voters among more than 9 switches | They depend on the join order | The one test that needs them reads them |

A kill of the ledger's leader now always takes etcd's leader too, which is the slower failover and a running fleet's normal state.
Two runs of all cases then had no failure. That is weak evidence, since four of seven had none before. No successful poll or plain gRPC call took over 68% of its timeout.
