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
