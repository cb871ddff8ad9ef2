# K20: no loss notice while most of a cell is silent (partly fixed)

Known from [the design of exit reports](../crash-and-silence.md). `no_lost_notice` showed it: with 2 of 3 or 7 of 12 switches
killed, clients get `unreachable` after 0.83 s, and `lost` within 0.12 s of the restart.

**Why no evidence helps.** Compare a run in which those switches lose power with one in which they are cut off. The allocators
and the surviving witnesses receive the same messages in both. In the second run the silent switches are most of the cell, and
to them the allocators and a minority have failed, so they keep serving. A notice within 2 s in the first run is therefore
also sent in the second, where it erases live contents.
`PartitionTest.MostOfTheCellServesWithoutAnAllocatorAndLosesNothing` is that second run.

Surviving witnesses can show that a particular switch has no lease, but not that its memory is gone. Without a quorum no
epoch can be raised at all.

**Fix for ended processes.** The switch's monitor process outlives it, and reports its end to the allocators for 3 s. That declares
the switch down and fenced, however much of its cell is silent.

**Failed attempts.** The evidence was first a closed TCP connection and a refused new one. Taking any end of the stream for a FIN lost 21
live allocations in `firewall_reject`. Requiring the state CLOSE_WAIT still let a proxy erase a cell: [B271](B271-proxy-closes-connections.md).

**Test.** `test_loss_is_reported_without_an_exit_report`, whose case without a quorum is an expected failure. So is
`test_loss_is_reported_although_most_switches_die_with_their_monitors`, which equals a power loss.

## What is impossible

Call a set of switches *sufficient* if its members keep serving while they reach only each other. **The power loss of a sufficient set cannot be announced,**
by any protocol that uses only messages and clocks:

1. In run A the set loses power at time t. In run B it is cut off at t, with a client. The allocators and all other switches receive the same messages in both.
2. So a `lost` that they send in A, at any time, they also send in B, and they then serve a new epoch elsewhere.
3. In B the set is sufficient and still serves the old epoch. That client and the others see two live states of one allocation, which breaks P3.

The choice of sufficient sets therefore decides between two promises. A third run shows that: the allocators and the other switches lose power, which the set cannot tell from B.

| Sufficient sets | Power losses that are announced | Switches serve without allocators |
|---|---|---|
| None: only the leader grants leases | All | Never. Each election of over 1.2 s stops all traffic |
| Majorities of the fleet, or of a sample (today) | Those that contain no such majority | While a majority is connected |
| Only the whole fleet | All but that of the whole fleet | Only until any one switch is down, as during an upgrade |

Without a quorum of allocators the same argument holds with them as the set: a minority cannot know that the majority has not granted a lease.

The proof does not cover a fleet of one switch, which needs the leader's lease. There the leader could fence safely, and waits by choice: its own link is the likelier
fault, and the declaration would erase the whole fleet's contents ([B724](B724-silent-majority-of-running-switches.md)). The same holds for the last survivors of a staggered failure.
Evidence from outside the network ends every case: an exit report, or the operator's `--force`.
