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

## Failover and handback with 16 cells

Each row is from a run of `switches-1000.toml`, or of its [multi-host form](multi-host.md#failover-at-scale).

| Observation | Change | Result |
|---|---|---|
| The followers of a killed process waited 400 ms | A closed connection and then a refused one start the election | Across hosts, new leaders had loaded 0.2 s after one crash, and 0.6 s after another, presumably of the etcd leader |
| That first used the bus's connection. Across hosts only one replica noticed, because any send redials it | An idle connection of its own | Both noticed |
| One survivor won all six cells, and then heard no switch for 200 ms | Later ranks wait 100 ms instead of 25, after a crash from the store's first answer | Three cells each |
| A new leader handed a cell to the crashed replica, whose last heartbeat was recent | A crash ends the replica's readiness | That cell had lost 0.5 s more |
| A restarted replica got its cells 1 s before its etcd member had caught up, and polled that member for the handover | It is ready only once the member serves. Leaders announce new heads | Alone, no gain on one machine: 160 to 300 ms, as six cells loaded at once |
| | A leader hands back one cell every 500 ms | 55 to 125 ms for each cell, at 3 to 7% steal |

One failover of 0.79 s, at 3% steal: 120 ms until the crash was noticed, 325 ms for etcd's election, 110 to 185 ms
to read the cells, 40 to 90 ms to index them, 25 ms to hear the switches, and the backlog.

Not built: a follower that keeps the ledger loaded. It would save the reading and indexing, a third of the time,
and would repeat the leader's work on every replica. An etcd election timeout of 100 ms would save about 130 ms,
and is too close to ordinary scheduler stalls.

A cell kept 8 MiB of old results, which 16 cells reach after five minutes, and a takeover reads them all: 10.8 MB
took 151 ms, and 142 ms to index. The cells now share the 8 MiB.

## A crash without etcd's election timeout

When the leader was killed with a rack, `lost` took 316 to 522 ms (`rack_and_leader_exit`, six runs on a busy machine).
The survivors knew of the crash at once, but the etcd leader had died too, and its election timeout is 200 to 400 ms.

| Option | Verdict |
|---|---|
| The allocator's supervisor reports the exit | No gain: the sockets close before `waitid` returns, and the survivors watch those |
| Keep the etcd leader away from the cell's leader | Moves the delay to the crash of another allocator, and adds a round trip to each commit |
| A shorter election timeout | Ordinary stalls would start elections |
| Announce the loss before it is committed | A second path for notices, and the next epoch would still wait |
| etcd's `MoveLeader` | Only a live leader accepts it |
| **Post Raft's `TimeoutNow` to the own member's peer URL** | Chosen. It is what `MoveLeader` sends. If it fails, the timeout applies |

`lost` then took 51 to 102 ms in eleven runs, with a median of 61 ms. They had real-time priority, to stand for an idle
machine. At normal priority and a load average near 100, six runs took 74 to 606 ms. In a run of 55 ms the campaign started
16 ms after the crash was noticed, etcd had a leader 2 ms later, and the cell after another 5 ms. The store client repeats
its pending calls as soon as etcd has a leader, instead of after its hedge delay of 50 ms; that was not measured apart.

With 48 switches and 700 tenants at 4.3 to 4.7 M capsules/s, `lost` took 161 and 180 ms, against 380 ms before and a target
of 100 ms. The generator was overloaded in both runs. Starting the campaign took 31 to 36 ms, which includes a TLS handshake,
and winning and loading the cell 58 to 82 ms. A standing connection and a follower that keeps the ledger loaded would be next.

Two first versions were wrong. The status call asked for a member with a leader, so it failed during the election.
And members campaigned 25 ms apart by the clock, so on a busy host both did at once and split the votes. The second
now counts from when it sees the first one's campaign.

## A faulty network

Between machines a failover took up to 1.6 s. Three history scenarios reproduce that in a network namespace. In a one-way
partition the leader and a rack can send but not receive. Longest failover of each run, in ms:

| | `one_way_partition` | `lossy_leader_pause`, 4% loss | `lossy_one_way_partition` |
|---|---|---|---|
| Before, on a busy machine, six runs | 1,118-1,174 | 885-1,670 | 877-1,610 |
| Both changes, on a busy machine, six runs | 651-824, and 1,175 | 540-699, 1,027 and 2,301 | 682-995, 1,034 and 1,555 |
| Only the shorter wait, real-time priority, three runs | 738-874 | 667-822 | 904-1,090 |
| **Both, real-time priority, three or six runs** | 623-708 | 506-657 | 612-723 |

In the four violations of the second row the allocators waited 176 to 2,273 ms for a CPU. The 1,027 ms was inconclusive.

**The wait for silent switches.** A new leader held reads for 300 ms, so that switches could report completions that its
predecessor had acknowledged. It now probes four times in 100 ms, and waits longer only for a switch that answers.
Waiting only for switches with a change in progress would have kept the 300 ms whenever the cell is busy.

**TCP's retransmission timeout.** A failover is a series of small messages on idle connections, and each loss cost 200 ms.
`TCP_RTO_MIN_US` lowers that to 20 ms without privileges, from Linux 6.15 on. It also gained about 170 ms without loss,
presumably because a leader that gets no acknowledgements goes on sending heartbeats until its first timeout. etcd has no
such flag, so its supervisor sets the option on the member's sockets through `pidfd_getfd`.
