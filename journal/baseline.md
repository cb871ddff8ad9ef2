# The baseline

The tag `baseline` is commit `e6354835f667fd64d14e179caab151cf8c245667`, the first at which
`capsule bench bench/workloads/tollgate.toml` ran to its end with zero wrong answers and zero
violations. It exits with 1, because it cannot offer the 14.4 M capsules/s that the file asks for.

Idle 32-vCPU EPYC VM, `duration_s = 8`, three runs of each, 64 capsules in each send:

| `rate_per_switch` | Verified/s | Loss | p50 | p99 | Generator | Switches | Verified per switch CPU second |
|---|---|---|---|---|---|---|---|
| 300,000 | 8.86, 8.97, 9.35 M | 0 | 0.93 s | 1.0 s | 11.1-11.3 cores | 10.5-11.0 cores | 0.82-0.85 M |
| 150,000 | 7.18, 7.20, 7.20 M | 0 | 0.6-1.1 ms | 47, 59, 294 ms | 10.9-11.4 cores | 9.7-9.9 cores | 0.73-0.75 M |

The latency of the first row is the generator's backlog, which it caps at 1 s. Resize p99 was 11-14 ms
and move pause p99 2.4-3.1 ms.

## What the first run found

The commit before the tag gave 12 wrong answers in 800,000 capsules of `demo.toml`: "a packet reached a
backend outside the pool". A pool update writes each of 1,024 slots with `fetch_max` and a generation
in the high bits. Slot 0 was also the generation counter, and from the second update on the new
generation equalled the counter, so slot 0 kept its old backend whenever that had the higher index.
The service's own tests had passed. One new flow in 1,024 was affected, in about half of the updates,
which only a check of every answer shows.
