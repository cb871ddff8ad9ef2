# The steps of a resize at full size

**Problem.** The resize p99 was 34 to 106 ms in `tenants.toml` (target 15) and 470 to 880 ms in `switches-1000.toml` (target 50).
[one-ledger-latency.md](one-ledger-latency.md) measured a quarter of each, and blamed the idle cost of the switches. **Both targets are still missed.**

**Method.** Temporary timestamps in shared memory, from every process, and `perf record -e cpu-clock` on the same clock. Unless stated, the
machine had 32 vCPUs and ran nothing else. Runs with 1,000 switches took 7 to 10 s and had no faults.

## With 1,000 switches, the generator was the limit

Of a median of 1,114 ms under `perf`, 940 ms passed in the benchmark's own process: before the call left, and after the answer had arrived. Its two cores for
control calls were 92% busy, while etcd's five were 35% busy. A quarter of the workload hides that, because a join or a leave copied a worker's whole tenant
set and rebuilt its sampler. A leave did so for every worker, only to make each record its samples. It held the mutex that the client library's thread needs for every
watch update, and that thread also delivers the answers.

| Cores of the generator's calls, etcd, allocators, switches | Resize p50, ms | p99 | Steal |
|---|---|---|---|
| 2, 5, 5, 15, as before | 523 | 763 | 1.3% |
| **3, 4, 5, 15** | 53 | 252 | 0.5% |
| 4, 3, 5, 15 | 125 | 452 | 3.8% |
| 3, 3, 4, 17 | 114 | 257 | 1.6% |

Each row is one run, with the allocator's changes below and the faster sampler. A leave now also repeats the set that a worker has, and
polls the workers with a backoff. **These gains are in the measurement, not in the product.**

| With all changes | Resize p50, ms | p99 | p99 in place | p50 with a move | Steal |
|---|---|---|---|---|---|
| First run | 93 | 318 | 284 | 320 | 4.2% |
| Under `perf` | 214 | 488 | | | 6.9% |
| Third run | 44 | 143 | 84 | 168 | 0.3% |

In the third, the two commits took 18 ms of the median, the switch 6 ms and the voters 3 ms. **The next limit is the switches' 15 cores, which are 97% busy.** A move
waits for one of them about 20 times, and moves are 1.5% of the resizes, so they decide the p99.

## The idle cost of a switch was a wrong guess

With the usage readings turned off, as a bound on any redesign, the switches took 13.7 cores instead of 14.4. In a quarter of the fleet the resize p99 was 149 instead of 154 ms.
Probes take 9% of the switches' time, and waking the packet thread for each capsule 52%. The rest is the control threads' work for the changes and moves.

So the counts stay in reports. Sending them in heartbeats would need counters that the liveness thread can read, which costs each capsule a store, and
repetitions for lost datagrams. It would still relieve the leader's bus thread, which fell from 0.11 to 0.08 cores in the quarter.

## The main job

In ms, at 10.8 M capsules/s, for 327 resizes in place in one run of 14 s:

| Step | p50 | p90 | p99 |
|---|---|---|---|
| From the call to the leader's decision | 0.4 | 1.1 | 3.2 |
| The first commit, with the wait for the one in flight | 3.6 | 6.6 | 10.9 |
| The switch, with both messages | 1.3 | | |
| The second commit | 3.8 | 6.3 | 9.3 |
| The voters | 0.9 | 2.3 | 4.1 |
| The audit log | 0.9 | 2.5 | 4.6 |
| From there to the caller | 0.3 | 1.0 | **21** |
| The whole | 14.5 | 22 | 35 |

A transaction takes 2.7 ms at p50 and 9 ms at p99, even an empty one 2.4 ms. So two commits alone exceed 15 ms at p99, and [K28](bugs/K28-read-after-failover.md) needs both.
The p99 of all resizes was 42 to 65 ms in seven runs, and has two other causes:

- **Moves** are 1.5 to 5% of the resizes, and take 35 to 48 ms at p50. About 25 ms of that is the TLS handshakes and the copy, on three control cores that etcd and the allocators use too.
- **The generator's core for control calls** stalls for 15 to 40 ms a few times in a run. In a profiled run at 3.7% steal, that core was mostly halted meanwhile, or took no sample for up to 15 ms. No long function was found.

`GOMAXPROCS=2` for etcd changed nothing: a transaction's p50 was 2.5 to 2.8 ms against 2.6 to 2.7 ms, in three runs each.

## The leader

| Change | What it gains by itself |
|---|---|
| The heap is on huge pages. [cell-core-cost.md](cell-core-cost.md) rejected that for 6,000 allocations | 75 and 81 us for each change instead of 100 and 101, side by side. Three allocators with 5,000 tenants take 43 MiB more, and the peak in the test of long records rose from 188 to 213 MiB |
| Groups of switches store their usage at different ticks | Transactions over 128 KiB, which take 10 ms, fell from 9% of all in one run to 2 and 5% in two calm runs. At 4% steal they were 19%. Without changes, a fleet of 576 switches or more now commits 100 times a second instead of 11 |
| Commands go straight to the bus thread, not behind the probes | One thread hop. `Configure` took 0.4 ms instead of 0.7 in the main job, on different machines |
| A switch is found by its offset, voters are ranked once, answers are moved, and usage totals are prefetched | Not timed separately |

`ledger_core_bench --changes-per-s 10000 --full-percent 68 --duration-s 2` with 1,024 switches and 25,000 allocations took 74, 83 and 88 us for each change before, and 46, 53 and 76 us after
all of these but the spread writes. With 2,048 switches and 50,000 allocations it took 115, 141 and 151 us before, and **89, 92 and 112 us** after all, so the target of 60 us is missed.
Each six runs were side by side on 8 cores of a busy machine. The benchmark keeps its simulated switches off huge pages, on which each would take 15 MiB more.

The rest of the profile is flat. Copying and freeing records is 11% of it, encoding placements 10%, and results 5%.

## Not done

Tenants stay outside the authority. Their 1,300 lines also hold the replay of tenant records after a recovery, the backup's format and the credential cache of each front end.
Moving them needs a migration of stored data that can be resumed, and releases that share a store during an upgrade.
