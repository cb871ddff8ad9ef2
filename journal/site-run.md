# A whole site on many hosts

## The question

Do three allocators carry `site.toml` for ten minutes, and through the leader's death: 2,048 switches, 30,000 tenants with their own
credentials, 60,000 watching clients and 2,000 changes/s?

One machine cannot answer it. Each allocator needs a descriptor for every client, and the machine allows a process 20,000. A sixteenth of the
site, with real clients, took 7 cores and 6 GiB there, so the whole needs about 100 cores.

**On the hosts at hand they do not.** One leader held the site for ten minutes without a wrong answer, but completed half of the changes, and every latency target was missed.
The hosts had too much steal to say what real ones would do.

## The hosts, and what was left out

Three allocators had 8 vCPUs each. Switches ran on 16 to 32 hosts and 30 or 32 generators on 15 to 22, with 4 or 8 vCPUs. One user-space thread of each host carries all of its packets, and drops them from
about 115,000 a second. A host's steal went from 0 to 60% within a minute, so choosing quiet hosts gained nothing.

| | `site.toml` | From run 3 on | Why |
|---|---|---|---|
| Watching clients | 60,000 | 10,300 to 11,600 | A process has 20,000 descriptors |
| Tenants that call with their own credential | 30,000 | 10,300 | The generator gives each a client. Operators' clients drove the other 19,700 |
| Capsules/s for each switch | 200 | 10, then 20 | The tunnels |
| Probe interval | 100 ms | 1 s from run 5 on | The tunnels: probes alone were 300,000 datagrams/s each way |

A switch needs three descriptors of an allocator, not the four that were reserved: a connection in each direction, and one that it has abandoned in a partition. That raises the limit from 10,784 clients to 12,832.
One connection for both directions would give 16,900, but changes the bus's protocol. Fewer connections for a client gain nothing, because the leader needs one to every client that makes changes.

## The runs

An earlier attempt on 67 hosts ended in its set-up, where 29 of 32 generators gave up on a timeout. The set-up now has 256 threads in all shards together, and starts a tenant again after a timeout.
It first deletes what the attempt may have left: the library has repeated the request ID for 30 s by then, which outlasts the stored result. 30,000 tenants take 70 to 100 s.

| Run | Load | What happened | Change |
|---|---|---|---|
| 1 | Set-up | A host with 65% steal moved the leadership every 3 s | [B651](bugs/B651-overloaded-host-moves-the-leadership.md) |
| 2 | 200 capsules/s for each switch, 2,000 changes/s | The tunnels dropped packets, and nearly no change completed | [B650](bugs/B650-probes-multiply-under-congestion.md) |
| 3 | 500 to 2,000 changes/s | Resize p50 of 50 ms at 500/s. From 2,000/s each leader stepped down within 20 s | [B652](bugs/B652-one-stalled-switch-replaces-the-leader.md) |
| 4 | Set-up | Ended for 30 to 59% steal on all three allocators | |
| 5 | 2,000 changes/s | One leader, and about 1,700/s. Joins were shed and leaves were not, so the fleet emptied | The generator makes up for shed joins |
| 6 | 500 changes/s, with faults | Below | [B653](bugs/B653-mass-loss-stalls-the-leader.md) |
| 7 | Ten minutes at 2,000 changes/s, then the faults | Below | |

B650 to B652 were fixed together, and the probe interval changed with them, so their separate gains are unknown.

### Ten minutes

The fleet was 70% full, and the store compacts every 10 s. The bare round trip had a median of 4.8 ms and a p99 of 102 ms. The median host had 8% steal. Of 2,000 changes/s, **1,055 completed**, and 881 were refused
or had an unknown outcome. There was no election. One switch was declared down without a fault. The leader's steal decided the rate:

| Steal of the leader's host | Intervals of 6 s | Completed/s | Resize p50 | p99 |
|---|---|---|---|---|
| Under 5% | 10 | 1,995 | 249 ms | 515 ms |
| 5 to 15% | 23 | 1,792 | 412 ms | 746 ms |
| 15 to 30% | 22 | 1,078 | 799 ms | 1.4 s |
| Over 30% | 45 | 463 | 17 s | 22 s |

These are medians over intervals and shards. The last row is mostly the generator's backlog. So **the target of 50 ms is missed tenfold even when the leader has little steal.** In run 5, at 1,700/s, the leader's tunnel used 89% of a core and dropped 5%
of its 60,000 outgoing packets/s. The ledger thread used 83% and the bus 55%, with flat profiles. A third of the packets are probes and heartbeats. Grants then come late, and each switch asks its grantors with 270 datagrams/s.
So the next wall is liveness on the ledger thread, which [link shards](one-lease.md#link-shards-not-built) would remove.

The burst of 10,000 changes/s met a backlog of 50 s in the generator, and gave no figure.

### Faults

For the power loss, the processes of a quarter of the racks and of the leader were stopped at one instant, and their hosts were cut off within about 0.6 s.

| | Target | Run 6 | Run 7 |
|---|---|---|---|
| Bare round trip, median | | 4.1 to 4.5 ms | 4.8 to 6.8 ms |
| Steal of the next leader in the power loss | | 3 to 10% | 45% |
| The leader is killed: next leader | 1 s | 0.67 s | 0.91 s |
| All clients connected to the restarted replica | 10 s | 3.6 s | 4.9 s |
| Power loss: next leader | | 0.70 s, and two more elections | 0.79 s, and no other |
| Switches declared down | | 1.75 to 1.94 s. The next leader had to repeat it for 101 | 2.2 to 2.3 s |
| Last `lost` | 2 s | **7.9 s** | **8.0 s**; all but two after 5.8 s |
| 96% serve | 4 s for all | Not known | **15 s** |
| Still lost at the end | | 36 of 6,778 | 29 of about 2,080 |

That is [B654](bugs/B654-site-power-loss-is-late.md). The remaining switches are 94% full, and the last allocations wait for moves of neighbors, one at a time. Both runs had no wrong answer.

- Two thirds of run 6's shards started up to 18 s late, but before the crash.
- Run 7's column comes from 8 of 32 reports. The others, and the verification of the whole fleet, had not been written when the hosts were returned.
- In those 8, 169 lost allocations had no notice. The count then included allocations without a handle, which 7,100 creates with an unknown outcome may have left. That is the likely cause, and it is **not confirmed**. Run 6 had 0.

`liveness_bench` now fills its fleet to 70%. Placing the largest lost allocations first shortens the simulated time until all serve from 3.33 to 2.85 s at 2,048 switches, and from 1.84 to 1.64 s at 512. The simulation is deterministic.
It has no churn, so it does not show B653, whose fix changed neither time.

At 48 switches with 1,400 clients on eight cores, beside a load average of 130, three racks lost power with the leader in seven runs, with three choices of racks. In six, the last `lost` came after 1.5 to 1.9 s and all served after
1.7 to 2.2 s. **In one the failover took 2.2 s, and the last `lost` 2.9 s** ([B655](bugs/B655-late-notice-on-busy-cores.md)). The generator nearly stopped in that second too. The cause is unknown.

### The power loss again

One run of a23d0f5f, after the bounded work: 2,048 switches on 12 hosts, 70% full, with 30,000 tenants in 24 generators on 12 more, and 2,000 changes/s offered. A third of the tenants had clients of their own.
The median load host had 16% steal, and the worst 58%. After 30 s the processes of three switch hosts and of the leader were stopped for 43 s. Their hosts were not cut off this time. All 24 reports were kept.

| | Target | Measured |
|---|---|---|
| Changes/s before the fault | 2,000 | 1,701, at a resize p99 of 1.2 s |
| The 7,412 `lost` notices | 2 s | After 1.6 to **2.6 s** |
| Lost allocations without a notice | 0 | 0, with 46 creates that had failed |
| 99% serve | 4 s for all | **10.5 s** |
| The last 48 | | Up to **43 s**; the last few may have waited for the switches' return |
| Wrong answers, violations | 0 | 0 |

Afterwards the remaining switches were about 94% full. Only 164 changes/s completed, and the rest were refused; the refusals' reasons were not recorded.

## On one machine

Release builds, one run each, beside other work at load averages of 60 to 170. Latencies there say little.

| Fleet | Load | Result |
|---|---|---|
| 128 switches, 8 cores | 8,000 emulated clients, 2,000 resizes/s, 30 s | The half of the clients that was read had no refusal or failure. Each second's p99 was 22 to 183 ms |
| 128 switches, 8 cores | 1,000 tenants with 2,000 real clients, 125 changes/s, 25,600 capsules/s | Every check passed. Resize p99 187 ms, with the cores nearly full |
| 128 switches, 16 shared cores | 9,000 emulated clients, 1,000 resizes/s, the leader killed | In the third that was read, no client was ever without a watch. The next second's p99 was 435 ms |

`watcher_swarm` cannot time the return to a restarted replica: its one thread falls behind with 3,000 handshakes at once.

## The leader's front end

In the first run, `perf` gave the four front-end threads 43% of the leader's samples, the main thread 12% and the audit log 7%. The front-end threads
took 0.64 cores, for 2,000 calls, their watch updates and 4,000 heartbeats a second. The kernel has 43% of that, and half of the kernel's part is
`finish_task_switch`: the threads sleep after nearly every message. No other symbol reaches 3%. So nothing was changed. Fewer wake-ups would need
fewer threads, which a restart's handshakes need, or a delay before each batch.

## Work on the leader in proportion to the fleet

These were found by reading. Their gains are **not measured**: with 30,000 tenants and 256 switches, the busy machine's p99 varied from 16 to 65 ms
without any query, and no query raised it beyond that.

| Query | Before | Now |
|---|---|---|
| Each tenant change | Described every switch to choose 12, and compared 12 addresses with every switch's | The leader describes 12, and finds them by ID |
| A list of tenants | The usage of all in one step | Pages of 2,048 |
| Concurrent status calls | One description of the fleet each, encoded on the main thread | They share one, with a pause of 15 us for each switch, and the pool encodes it |
| An open dashboard | Listed every allocation each second | 100 us less often for each allocation: every 3.5 s at 30,000 |

One status still describes all switches in one step, and a list of tenants still reads etcd in pages of 4,000.

## Calls whose caller has left

A replica repeated each request through elections until its deadline. `PendingCalls` now drops one whose caller has left, unless the current leader has it.
Dropping that one too was rejected: the audit log would lack its outcome, and a tenant could exceed its slots by ending its calls.

## What was left as it is

`AllocationMirror` is still fed by the leader. The leader announces a loss before it has rewritten the allocations' records, and it alone has
their counters, so a follower's copy would be later and incomplete. Tenants are still stored outside the ledger.

## Lanes between separate machines

The question: do 12 switches on their own hosts carry 300,000 capsules/s each through agents, with under 0.001% loss and 0.6 M for each CPU second? Network namespaces on one machine have no real link.

Not on these hosts. Twelve load hosts with 8 vCPUs ran 180 tenants with `--all-racks --remote-backends` and `wait = "poll"`, at an MTU of 1,500, for 20 s, on commit 36347c2f. No answer was wrong.

| Verified of 3.6 M/s | Loss; of the best host | For each CPU second of switches and agents | Steal: median host, worst | Bare round trip: p50, p99 |
|---|---|---|---|---|
| 2.75 M | 24%; 2.5% | 0.18 M | 13%, 63% | 6.2, 156 ms |
| 2.87 M | 21%; 3.7% | 0.18 M | 8%, 55% | 6.5, 113 ms |
| 2.85 M | 21%; 2.0% | 0.18 M | 13%, 52% | 7.3, 88 ms |

In the first run most of the loss was backpressure, and each agent polled on a whole core. The earlier agent lost 0.4 to 0.7% at 3% steal, so the two cannot be compared.
