# Allocator failover in under a second

## Problem

A cell's leader often dies together with the etcd leader, because each replica supervises a member. The
outage is then etcd's election plus ours plus the client's retry. The first cluster test measured 1.2 s.

## Method

`control_bench --switches 4 --tenants 100 --rate 50 --faults N` moves the etcd leader onto the cell's
leader, injects the fault, and records the longest resize that a real client sees. All runs shared a
32-core VM with builds and other tests, at a load average of 35 to 75, so tails are pessimistic. The data
directories were on tmpfs: in a first attempt on disk, all six concurrent runs stopped for over 2 s at
the same moment, during an I/O burst of the other users.

## The follower's timer

A follower took over after it had seen the head unchanged for 400 ms. It often saw the dead leader's last
renewal only after etcd's election, and started its 400 ms then. Time in which the store was unreadable
now counts toward the timeout, with a floor (150 ms in these runs).

| Follower's timer | etcd heartbeat / election | Kills | p50 | p90 | Max |
|---|---|---|---|---|---|
| From the observation | 50 / 300 ms | 50 | 809 ms | 978 ms | 1,038 ms |
| From the observation | 20 / 200 ms | 40 | 761 ms | 969 ms | 1,143 ms |
| Counts the outage | 50 / 300 ms | 50 | 593 ms | 732 ms | 891 ms |
| **Counts the outage** | **20 / 200 ms** | 50 | 504 ms | 579 ms | 729 ms |

The first guess, a faster etcd election, gained little by itself. The timer gained 216 ms at the median,
and the faster election then another 89 ms. The price is that a 200 ms stall starts an etcd election.

## Store calls: hedging or one deadline

etcd silently drops a request that it forwarded to a dead leader. A short deadline recovers quickly but
never succeeds on a slow disk. So the client repeats an unanswered call on the next member after 50 ms,
or three times the recent latency, and leaves the first attempt running. A transaction replaces the value
that it compares, so at most one copy applies.

| 20 / 200 ms | Kill: p50 | p90 | Max | Pause |
|---|---|---|---|---|
| One attempt of 1.5 s, next member only on an error | 536 ms | 970 ms | 1,197 ms (20 kills) | No call completed in 2 s |
| **Hedged** | 504 ms | 579 ms | 729 ms (50 kills) | Below |

## The client's retry

The client gave an attempt 500 ms, then moved to the next replica and doubled the time. It often left a
healthy replica just before the failover ended, and then waited 1 s on the paused one. It now hedges as
well, after 400 ms. Each row is 20 faults.

| Fault | Timeouts: p50 / p90 / max | Hedged: p50 / p90 / max |
|---|---|---|
| Pause | 515 / 1,516 / 1,517 ms | 486 / 591 / 617 ms |
| Partition | 520 / 1,513 / 1,517 ms | 524 / 590 / 606 ms |
| Wiped disk | | 510 / 607 / 627 ms |
| SIGTERM | 90 / 517 / 545 ms | 90 / 215 / 238 ms |

The SIGTERM row had a second change: the replica used to stop its event loop, with its port still open,
while etcd shut down.

## Takeovers from a live leader

A follower cannot tell a dead leader from a slow store, and each needless takeover reads the whole cell.
Replicas now tell each other every 100 ms which cells they lead, and a follower waits while it hears that.
With eight cells and all three members stopped ten times for 0.7 s, elections fell from 9 to 4. That is
one run each at a load average above 100, where the replicas themselves stalled, so it is weak evidence.
With this protection the floor above was cut from 150 to 60 ms.

At a load average of 140 the failover test once measured a call of 1,035 ms, although each election took
about 0.5 s. The limit assumes that the allocators get CPU time.
