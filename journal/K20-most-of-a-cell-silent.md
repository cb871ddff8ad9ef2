# K20: no loss notice while most of a cell is silent (partly fixed)

Known from [the design of exit reports](crash-and-silence.md). `no_lost_notice` showed it: with 2 of 3 or 7 of 12 switches
killed, clients get `unreachable` after 0.83 s, and `lost` within 0.12 s of the restart.

**Why no evidence helps.** Compare a run in which those switches lose power with one in which they are cut off. The allocators
and the surviving witnesses receive the same messages in both. In the second run the silent switches are most of the cell, and
to them the allocators and a minority have failed, so they keep serving. A notice within 2 s in the first run is therefore
also sent in the second, where it erases live contents.
`PartitionTest.MostOfTheCellServesWithoutAnAllocatorAndLosesNothing` is that second run.

Surviving witnesses can show that a particular switch has no lease, but not that its memory is gone. Without a quorum no
epoch can be raised at all.

**Fix for ended processes.** The independent reviewer of earlier fixes noted that the host of a killed process closes its TCP
connections in an orderly way, which no partition or firewall does. That, a refused reconnection and the full timeout now
declare a switch down, however much of its cell is silent. It does not fence the switch. The evidence is lost if the leader
changes within the timeout.

**Failed attempts.** The first version took any end of the stream for a FIN, and `firewall_reject` lost 21 live allocations:
after a write has taken the error of a reset, a read returns 0 too. The socket must now be in the state CLOSE_WAIT.
Watching only the connection to the switch missed 2 of 72 cases, probably because a process with unread data resets it.

**Test.** `test_loss_is_reported_without_an_exit_report`. Its case without a quorum stays an expected failure.
