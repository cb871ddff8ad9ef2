# Where a change's time goes

**Problem.** The targets are a resize p99 of 50 ms in `switches-1000.toml` and of 15 ms in `tenants.toml`, and 60 us of the leader for each change.
[resize-steps.md](resize-steps.md) continues this entry at full size, and corrects its verdict on the switches' idle cost.
**None is met.** All figures are from eight pinned cores of a 32-core virtual machine whose load average was 50 to 220. Nothing ran at full size.

## The stages

Timers in the leader of 700dadc3 gave these, in ms. The first workload is a quarter of `switches-1000.toml`: 248 switches, 4,960 tenants and 500 changes/s.
The second is a quarter of `tenants.toml` with all of its 40 changes/s. Each column is 4 s of one run.

| Stage | Many switches: p50 | p99 | Main job: p50 | p99 |
|---|---|---|---|---|
| A commit. A resize has two, and before each it may wait for the one in flight | 9 | 48 | 3.0 | 11 |
| From `Configure` to the last `Report` | 17 | 119 | 3.3 | 9 |
| The voters' round, after the second commit | 12 | 87 | 1.1 | 6 |
| The whole resize in the leader | 65 | 351 | 12 | 35 |

The floor is two commits, the switch's work and the audit log's sync. In the main job that is about 10 ms on this disk, so 15 ms at p99 needs one commit,
which [K28](bugs/K28-read-after-failover.md) gave up.

**With many switches, the switches' cores are the limit, not the allocator.** They were 88% busy, and a thread waited about 1 ms after each wake-up.
Of their 3.5 cores, the packet threads took 2.1 for 50,000 capsules/s that each wake a process. The control threads took 1.0 and the liveness threads 0.4.
About half of the control threads' wake-ups are the usage readings that run ten times a second, for the [bound on lost usage](../docs/tenants.md#usage).
The leader's bus and ledger threads took 0.2 cores each.

## Changes

| Change | What it gains by itself |
|---|---|
| Datagrams have a thread of their own | The bus thread falls from 0.20 to 0.12 cores, and the new one takes 0.09. Four times that fits two threads, so link shards were not built |
| A new leader sends an empty `Configure` to a switch whose digest matches. Sequences cannot decide that, because two releases may encode one record differently | Not timed |
| No scan for an endpoint's address, for a group's usage record, or of moved allocations on a switch | Not timed |
| A revision with unchanged layouts keeps its blocks | Not timed by itself |
| [The lease backoff and the bound on admission](bugs/B469-lease-storm.md) | At most 1,500 requests in 10 s to slow grantors, instead of 5,376 |

**Reverted: the voters learn only the first commit's sequence, while the switch works** (860d8ea3). That saved one round trip: 47 ms became less than 40 with simulated
links of 10 ms. But a rollback of the second commit alone did not halt the ledger. If the switch then failed, the retry of an acknowledged move returned `ABORTED`,
and that of a create or resize another result (`LostCompletionTest`). The results below were measured with it.

Sharing all cores between the switches and the control plane was worse: a p99 of 3.6 s in one run.

## Results

| Alternate runs | 700dadc3 | With the changes |
|---|---|---|
| Many switches: resize p99, ms | 338, 289, 377, 354, 322 | 328, 213, 330, 284, 297 |
| The same runs: the capsules' p99, ms | 13, 13, 12, 17, 9 | **21, 30, 36,** 13, **41** |
| Main job: resize p99, ms, one run each | 63 | 90 |
| `control_bench --tenants 4000 --max-rows 256 --rate 10000 --duration 4`: completed/s | 8,600, 8,700, 8,400 | 9,500, 8,500, 8,300 |
| `ledger_core_bench`, 2,048 switches: us for each change, in turn | 122, 109, 114 | 127, 132, 137 |
| The same, both at once | 129, 132, 97, 137 | 104, 124, 109, 133 |

The capsules' p99 was worse in four of five pairs. The new allocator with the old switch gave 6 and 19 ms, and resizes of 99 and 221 ms. No cause was found,
and the switches' CPU time differs by 2%. **Repeat this on an idle machine,** with both switch programs. The burst had the operator's credential and no watcher.

The core's profile is flat: no function has over 4% by itself. Copying, freeing and encoding records are most of it, and the simulated switches evict the leader's caches between two steps.

## The next wall, at 4,096 switches

One simulated run with 100,000 allocations and 10,000 changes/s took 132 us for each change, so a change costs the same as at 2,048. Probes and heartbeats took 0.26
cores of the ledger's thread, and a takeover 0.68 s. That thread is the wall: it would carry about 7,000 changes/s without traffic. The simulation has no usage reports, of which such a
fleet sends 41,000 a second. Those, and the takeover's parsing of results and usage, are what link shards and warmer followers should take from it first.
