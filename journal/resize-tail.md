# The tail of a resize

## Problem

Under the main job's traffic a resize in place took 4 to 5 ms at p50, but 13 to 23 ms at p99 with 400 changes/s. With a move it
took 52 to 75 ms. The targets are 10 and 50 ms.

Figures are from `aged.toml` on an idle 32-vCPU VM, with 400 changes/s while churn is on, in runs of 8 to 16 s. Variants
alternate. Temporary timestamps in shared memory split each resize into steps. "Commit" runs from a mutation to its confirmation.

## Moves: the descriptor table

The slowest moves waited 35 to 58 ms for their first acknowledgement, and the slowest resizes in place waited 30 to 39 ms for their
switch. Linux doubles a process's descriptor table on demand, and in a threaded process it waits for an RCU grace period
to do so. A loop of `dup()` stopped for 21 and 44 ms at two powers of two. A switch crosses one when moves have connected it to
enough peers. Every node now enlarges its table before it starts a thread.

| Change | Resize with a move, p99, at under 1% steal |
|---|---|
| None | 65 to 80 ms (5 runs) |
| **The table is enlarged at the start** | 30 to 64 ms (7 runs, with various other settings) |
| **The source also zeroes its blocks while the move commits**, not afterwards | 27 and 30 ms (2 runs). By the trace it can save at most 3 to 8 ms |

The stall matters less when moves are few. With all changes of this entry, three alternating pairs of `aged-churn.toml` gave 38 to
43 ms before and 30 to 41 ms after. `small-tenants.toml` gave 53 to 62 ms before and 22 to 27 ms after.

## The commit

| Change | Commit p50, ms | Commit p99, ms | |
|---|---|---|---|
| The etcd leader on the replica that leads the cell | 2.7 to 2.0 (one pair) | 10.0 to 7.5 | Chosen. Before, chance decided |
| `GOMAXPROCS=2` instead of 4 (medians of 5) | 2.0 to 2.0 | 7.9 to 6.3 | Chosen for one cell. Resize p99 fell from 12.3 to 9.4 ms |
| `GOMAXPROCS=1` instead of 2 (6) | 2.2 to 2.3 | 7.5 to 8.9 | Rejected |
| Database commits every 5,000 puts instead of 500 (5) | 2.0 to 2.2 | 7.9 to 12.5 | Rejected |
| Every 60 puts (5) | 2.0 to 2.2 | 7.9 to 7.8 | Rejected |
| About every 170, differently for each member (6, on 2 processors) | 2.2 to 2.2 | 7.5 to 7.2 | Rejected: within the noise |
| Four transactions in flight (one calm pair) | 2.6 to 3.3 | 11 to 23 | Rejected: one swap fails all that follow, 22% in all |
| Writing the log's preallocated blocks ahead of etcd (5) | 2.4 to 2.1 | 7.8 to 7.9 | Rejected. It is `bench/control/initialize_segments.cc` |
| etcd on tmpfs, as a diagnosis (5) | 2.0 to 1.1 | 7.9 to 4.7 | Resize p99 was 6.6 to 8.9 ms |

[change-latency.md](change-latency.md) rejected the first two. It compared only medians, and it feared that every allocator failure
would become an etcd election. But some replica has the etcd leader in either case, and now only one of three failures pauses the cell.

A change also used to wait for a renewal of the head in flight, for the sake of the start proof. That proof now
[replays comparisons](store-member-start.md), so the change follows at once. This was not measured alone.

**These gains do not show in the final p99 in place.** Three alternating pairs without the timestamps gave 10.6, 9.8 and 10.7 ms before
and 14.5, 8.5 and 7.0 ms after on `aged.toml`. On `aged-churn.toml` they gave 15.5, 14.1 and 12.1 ms against 13.2, 11.0 and 11.6 ms.

## What remains: cores that stop

Most of the slowest resizes lose 10 to 28 ms in one step, and it can be any step. `perf record -e cpu-clock -F 1000 -a` shows why.
In two runs of 12 s with 0.0% steal, the control cores took no timer interrupt for over 5 ms 15 and 14 times, and for up to 19 ms.
The gaps end at unrelated instructions, often just after a wake-up, and no polling core had one. The guest does not count them as steal.
They cover about 1% of the time, so they decide a p99. Their cause in the host is unknown.

| Wrong guess | Evidence against it |
|---|---|
| A long handler, or a lock | The scheduler's trace shows the thread as running, but the profile has no sample of it |
| The first touch of guest memory | Touching 1 GiB took at most 0.4 ms for a page, and doing it before a run left the gaps |
| Any core slows down now and then | 32 threads with fixed work had two delays over 8 ms in 48 s |
| Threads of idle priority on the control cores would hide it | At 0.1% steal: 13.5 and 11.0 ms with them, 14.2 and 12.7 ms without. The worst bystander had 411 and 294 us against 211 and 173 us |

On a busy host those threads cut the p50 from 32 to 12 ms, and raised the capsules' p99 from 5.6 to 9.4 ms, as in
[core-placement.md](core-placement.md).

The rest of the tail is etcd running for 4 to 7 ms at a time, jobs of 3 to 10 ms for the largest tables, and TLS handshakes of moves
on the one core that the benchmark gives all 48 control threads.
