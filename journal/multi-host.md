# Running the fleet on separate machines

## Setup

63 virtual machines from one fleet file: 3 allocator hosts (4 or 8 vCPUs), 48 switch hosts (2 vCPUs) and
12 load hosts (4 or 8 vCPUs), at MTU 1500. Each node ran under `capsule fleet run`, and each load host ran
`capsule bench FILE --profile P --shard I/12 --start-at T`. The workload was `tollgate.toml`'s 700 tenants
and 40 changes/s with `max_fill_us = 1000`, at the rates below.

The network was made of user-space tunnels that use the hosts' own processors and carry a few hundred
Mbit/s for each host. A lightly loaded capsule took about 2 ms, and processor speed varies by up to a
factor of 2 between hosts. Latency and throughput here describe that network more than the switch. Its
value was that it is slow: every defect below had passed the tests on loopback.

There were two series of runs. The first led to build `74714ef`. The second, on new hosts with 8 vCPUs for
the allocators and the load, repeated it after the RPC transport, the allocator's threads, the move
handover and the client's channel had been replaced.

## Defects that loopback hid

| Symptom | Cause | Change | Result |
|---|---|---|---|
| 51 balancer packets reached a backend outside the pool, at a round trip of about 1 s | A pool update took its generation with an `add_fetch` on slot 0. A resent copy raised the slot above the update's own write | The counter has a row of its own | 0 wrong answers at the same overload |
| 4 healthy switches were declared down and 54 allocations lost | 12 concurrent `verify` calls each asked all switches for their bounds and asked again every 500 ms. The answers filled the leader's link, and heartbeats queued behind them | One verification at a time, on 4 switches at a time. Witnesses must confirm a silence | No false loss in any later run. The two changes were not measured apart |
| Move pauses of up to 127 ms | The source resent its 512 KiB window after 20 ms while the first copy was still in the TCP stream, and the last delta queued behind the duplicates | Trial: only that timeout raised to 300 ms | Worst pause 10.6 ms, on the same 622 moves |
| | | Kept: after 20 ms the source sends a small query instead | Worst pause 11.7 ms in 584 moves |
| A create that was retried across an upgrade failed and leaked its allocation | The two builds computed the stored digest of a request differently | A test pins the digest | Not measured again |
| With 1,008 switches, leaders stepped down 199 times for silent switches | The message bus read one datagram in each turn of a busy event loop | See [message-bus.md](message-bus.md) | 0 |
| An allocator stayed at 100% minutes after the last client had left | A replica resent each call every 300 ms, and the leader ran every copy of a list | Resends back off, late copies are ignored, lists are shared | With the previous row: resize p99 from 24 s to between 0.35 and 1.6 s |
| Second series: 2 of 338 moves in a rolling upgrade failed with "the destination switch failed" | `capsule switch add` ended the drain 70 to 100 ms before the leader's next probe revealed the restart. The leader chose the empty switch, and addressed its dead process | The drain ends only after the switch answers a later probe, or falls silent | A test with a simulated clock fails without the change. 0 of 314 moves failed in the next upgrade, but one upgrade without the change also had none |

Three of those of the first series are one mistake: a fixed resend timer above a reliable stream. When the stream is merely
slow, each resend makes it slower.

## Rolling upgrade

### First series

Between two builds, under 480,000 capsules/s from 4 load hosts: the allocators 5 s apart, then a switch
every 2.5 s (drain, restart, add). All 69.6 M capsules got a correct answer and no tenant got a loss notice. A drain
took 0.3 to 3.8 s, about 0.6 s at the median. 47 of 48 switches were upgraded. One drain stalled on an
allocation that fitted on none of the 11 other switches that its rack constraint allowed, so that switch
was not restarted. Two of 5,889 changes failed: the create in the table above, and one move that timed out
and changed nothing.

A first attempt used 12 load hosts, which confines each tenant to 4 switches, and overlapping drains. It
lost nothing either, but 8 drains stalled.

### Second series

The same procedure three times on one fleet, now with [drains that make room](drains.md), under 1.44 M
capsules/s and 40 changes/s from 4 load hosts. Every capsule got a correct answer, no tenant got a loss
notice, no create failed, and after the tenants were deleted `capsule verify` counted 0 blocks.

| From, to | Clients | Capsules | Drains finished | Drain, median and longest | Failed changes | Resize p99 in the first 20 s, worst host |
|---|---|---|---|---|---|---|
| `74714ef`, `b76efc5` | `74714ef` | 223 M | 48 | 0.30, 0.53 s | 2 of 6,259, the moves above | 184 ms |
| `b76efc5`, `40630af` | `40630af` | 209 M | 48 | 0.29, 0.62 s | 0 of 5,889 | 197 ms |
| `40630af`, `2dded00` | `2dded00` | 209 M | 48 | 0.41, 0.61 s | 0 of 5,889 | 281 ms |

The first row crosses all of the replacements named above. The allocators restart in the first 20 s, and
each was ready 1.9 to 3.5 s after its SIGTERM. The last row has the fix, with which the restart and the
addition of a switch took up to 0.28 s instead of 0.14 s.

The other options for that defect were to tell operators to wait after a restart, for which `capsule
status` shows nothing, and to acknowledge the addition at once but place nothing on the switch until it
answers, which would refuse a create that follows the addition and fits only there.

## Faults

The first series ran the same faults three times. No run had a wrong answer, and only
switches with a fault lost their contents. When the leader was cut off together with a switch, the
notice took 1.49 s in the first run and 0.99 s in the last, in which a new leader uses the silence that
the witnesses have already measured.

The second series ran them twice, at 1.44 M capsules/s, again with no wrong answer and no healthy switch
declared down. Times run from the start of the fault command, which itself took up to 0.9 s and usually 0.3 s.

| Last loss notice | First series, last run | `40630af` | `2dded00` |
|---|---|---|---|
| A switch loses power | 0.71 s | 0.70 s | 0.76 s |
| A switch is paused for 3 s | 0.73 s | 0.71 s | 0.79 s |
| A switch is cut off from all nodes, but not from clients | 0.91 s | 0.88 s | 0.95 s |
| A rack is cut off in the same way | 0.93 s | 0.94 s | 0.91 s |
| The leader is cut off from everything | | None. Resize p99 0.67 s on the worst host | |
| The leader and a switch are cut off together | 0.99 s, new leader after 0.69 s | | 0.97 s, new leader after 0.77 s |
| The allocators do not hear a switch for 4 s | None | None | None |
| All allocators lose power: a leader, after the processes start | 2.4 s | 2.4 s | 2.4 s |
| All nodes lose power: the last notice, after the processes start | 3.0 s | | 3.1 s |

The cheaper leases changed nothing here, as intended: the timeouts decide these times. With
`--external-faults` the benchmark does not check that every affected tenant gets a notice, so the counts were
compared by hand. They equal the leader's count of lost allocations for 7 of 8 faults of switches whose log
survived, with 11 of 12 for the other, and are 657 of 693 after the loss of all power. A tenant that is
being created or deleted gets no notice, and about 60 deletions were waiting for that outage to end. The
[history check](../docs/verification.md#history-check) tests this promise for each tenant, on one machine.

### Packet loss during moves

40 moves/s and no other change, on `40630af`. With loss, each host dropped 1% of the packets that it sent.

| Loss | Moves completed, failed | Pause p50, median host | Pause p99, worst host | Capsule p99, median host | Capsules without an answer |
|---|---|---|---|---|---|
| None | 576, 0 | 1.7 ms | 6.1 ms | 6.0 ms | 0 |
| 1% | 787, 0 | 1.8 ms | 7.5 ms | 51 ms | 1.0% |

There was no wrong answer and no loss notice. Each host made about 65 moves, so its p99 is close to its maximum.
Between hosts the reported pause is [an upper bound](../docs/memory.md#moves).

## Throughput

The first sweep, on load hosts with 4 vCPUs and the default thread count, queued for hundreds of
milliseconds at 4.8 M capsules/s, yet delivered 10.8 M/s when offered 14.4 M/s. So the limit was the
generator, not the switches. With 8 vCPUs and 3 threads, p99 at 4.8 M/s was 12 ms.

The second series ran both builds on the same hosts, with the same seed, for 15 s at each rate, once.
Latencies are in milliseconds, for the median and the worst of the 12 load hosts.

| Scheduled/s | Build | Verified/s | Not answered | p50 | p99 | Resize p50 | Resize p99 |
|---|---|---|---|---|---|---|---|
| 1.44 M | `74714ef` | 1.44 M | 0 | 2.5, 7.7 | 8.8, 25 | 22, 27 | 33, 69 |
| | `40630af` | 1.44 M | 0 | 2.4, 5.2 | 6.5, 16 | 14, 17 | 23, 62 |
| 9.6 M | `74714ef` | 9.59 M | 0.10% | 3.6, 17 | 20, 106 | 25, 30 | 52, 96 |
| | `40630af` | 9.59 M | 0.06% | 2.7, 7.7 | 21, 88 | 14, 18 | 25, 45 |
| 14.4 M | `74714ef` | 13.74 M | 2.4%, and 2.2% not sent | 5.1, 895 | 127, 1,141 | 27, 50 | 100, 468 |
| | `40630af` | 14.17 M | 1.6% | 3.7, 26 | 47, 224 | 17, 39 | 38, 1,267 |

The new generator offers the whole load on every host, where the old one fell to 85%. The loss at 14.4 M/s
is 3.7 to 6.3% on three load hosts and at most 0.5% on eight, and those three also lost most with the old
build, which points to their tunnels. A resize takes 8 to 11 ms less. Its median varied between later runs,
from 14 to 21 ms, perhaps with the hosts of the cell's leader and of etcd's.

## 1,008 switches

21 switch processes on each host, 16 cells, 20,000 tenants and 2,000 changes/s from 12 load hosts. Each
load host watches all 20,000 tenants, which a real client would not. Resize p99 is the range over hosts.

| Build | Resize p99 without faults | After one allocator is killed |
|---|---|---|
| First | 22 to 27 s, and the fleet did not recover | Not tried |
| Batched message bus | No report: deleting the tenants outlasted the run's time limit | Not tried |
| Also backoff and shared lists | 0.35 to 1.6 s (6 hosts read) | 29 to 39 s, or no resize completed |
| Also gRPC sends and the audit log off the event loop | 0.36 to 2.2 s | 6 to 29 s |
| Also jemalloc, and calls admitted in slices of 3 ms | 0.35 to 3.0 s | 11 to 15 s. The only run whose final `verify` passed |

Each row is one run, on different hosts, and includes the other commits of its time. From the third row
on, 21 switches were killed 10 s before the allocator, and the load generator was changed to skip
deleting its tenants. No run that gave a report had a wrong answer, and none declared a healthy switch down.

That missed the target of 50 ms. All three event loops stayed at 100% in every run, and a profile shows no
single cause: before the last two rows, starting gRPC operations took 20%, `malloc` 11%, and the cells'
ticks 7%. One load host alone did worse, about 400 changes/s, because all of its calls went to one
replica. The client has since learned to spread them, which was not measured here.

The second series ran `switches-1000.toml` once on `2dded00`, with the
[threaded allocator](allocator-scale.md), and with each load host watching only its own tenants.

| | First series, last build | `2dded00` |
|---|---|---|
| Changes completed each second, of 2,000 | About 1,630 | 1,994 |
| Resize p99 before an allocator is killed | 0.35 to 3.0 s | 105 to 123 ms, with a median of 45 ms |
| Resize p99 around the kill | 11 to 15 s | 0.77 to 1.25 s |
| New leaders of its 6 cells, from the start of the command | 0.65 to 1.2 s, then further takeovers | 0.92 to 1.26 s, and none until its restart |
| Last loss notice when a host's 21 switches fail | 1.05 s | 0.93 s |

All 12 load hosts exited with 0, and only the 21 switches were declared down. The targets of 50 ms and 1 s
are still missed on this network, where an unloaded resize already takes 14 ms. The remaining time was not
profiled.

One weakness remained. About 3 s after the killed allocator restarted, its cells were handed back. Each handover
took 0.55 to 1.2 s, and the previous leader took 3 of the 6 cells again in that time and had to repeat it.
Resize p99 in those 10 s was 0.26 to 0.89 s. The likely cause, not confirmed, is that the restarted etcd
member still lagged.

## Failover at scale

A third series on 23 hosts: 3 allocators with 8 vCPUs, and 16 hosts of 63 switches and 4 load hosts with 4 vCPUs.
It ran 20,000 tenants and 2,000 changes/s for 100 s, with a tenth of the workload's capsules. Each fault lasted 5 s.
The table has the longest resize around it, as the range over the load hosts. Each column is one run, on different hosts.

| | First [crash detection](store-failover.md#failover-and-handback-with-16-cells) | With its own connection, and shared cells |
|---|---|---|
| Allocator 1 is killed | 0.79 to 1.21 s | 0.82 to 1.07 s |
| Allocator 2 is killed | 0.44 to 0.54 s | 0.39 to 0.45 s |
| Allocator 3 loses power | 0.79 to 0.82 s | 0.84 s |
| Allocator 1 is cut off from all hosts | 2.5 s | 0.77 to 0.79 s |
| The cells are handed back | 0.33 to 0.55 s | 0.25 to 0.34 s |
| Resize p50 and p99 before the faults | 42 ms, 77 to 108 ms | 28 ms, 51 to 97 ms |

No run had a wrong answer or a loss notice. In the first, the new leaders were up 0.9 s after the partition, and the
rest of the 2.5 s was not explained. One replica had taken all six cells, and clients sent calls to the silent
replica because it seemed the least busy. The second run has both corrected.
