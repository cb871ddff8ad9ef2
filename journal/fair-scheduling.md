# Dividing a switch's time by cost

## Problem

A rate limit counts capsules, but a forward to one of 64 endpoints costs a send of 4.5 us, and a new 96-instruction
program costs a validation. Three tenants that each forwarded 100,000 capsules/s raised a neighbor's p99 to 280 ms. Two
with long programs cost it 5 to 8% of its capsules. All were within their limits.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Deficit round robin over all tenants | Exact, but each tenant runs alone. In the main job a tenant has one or two capsules in a turn, and a capsule that shares no group costs twice as much. Two clock reads for each would add 70 ns |
| A cost model: bytes, instructions and sends | Every cost that the model omits is a way around it, such as a page fault after a hole was punched in a ring |
| Drop at the socket when over the share | No queue to copy into, but a burst within a tenant's share would be lost |
| **A shared batch for tenants without a backlog, and timed slices for the others** | As the sparse flows of fq_codel. Ordinary traffic pays one hash lookup for each datagram |

The shared batch's time is divided by bytes, which is inexact. It only has to move an expensive tenant into the slices,
where the measurement is exact and sets the tenant's next allowance in bytes. An innocent tenant that is overcharged
waits one round. A measurement includes preemption, so a debt is capped at 16 quanta.

## Results

`fairness_bench` on an idle 32-vCPU machine at commit 121647b, three runs. The neighbor sends 20,000 capsules/s and lost none.

| The others | Neighbor's p99 on rings, us | On UDP |
|---|---|---|
| Three forward 100,000/s each to 64 endpoints | 416, 823, 306 | 1,525, 1,382, 1,317 |
| Two send 300,000 different long programs a second | 98, 86, 136 | 96, 124, 106 |
| Three flood | 77, 77, 106 | 140, 167, 148 |

The three flooding tenants got equal rates within 0.5% on rings and 5% on UDP. The miss on UDP came from slices that
overflowed the outbox, and has [its own entry](udp-fairness.md).

## Failures

With two cores for a whole fleet, the history scenario `fanout` lost up to 2,203 of the neighbors' capsules on UDP. Each turn
read 32 messages and then served a slice with hundreds of sends, so the socket overflowed, and the kernel does not drop
by tenant. Slices now wait, for at most 0.5 ms, while the socket has a backlog.

A quantum of 120 us instead of 40 lowered the cost of a capsule by 1 to 8% with eight switches on a core, and raised
one switch's p50 at 3.4 M/s from 0.60-0.83 to 0.82-0.89 ms. It stays at 40.

A lone request in a datagram of its own bypasses the scheduler. Its receive, which costs more than its execution, is
already paid, and queueing it would move its send from an overflow thread to the packet thread.
