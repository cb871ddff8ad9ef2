# B734: the recovery of a large ledger never finished

**Found by** the tester of the ledger. With 100,000 allocations, `capsule recover` caused 10 to 13 elections and timed out, and the ledger stayed halted.

**Cause.** One event rewrote every record, so each leader was deposed before its first commit. Two more events grew with the ledger: the first active
turn advanced every rewritten allocation, and the end of the recovery sent all withheld notices in one batch.

**Fix.** `RecoveryJob` rewrites one switch or allocation in a step of the `JobQueue`. Only its last transaction raises the head and ends the halt.
A second job wakes the allocations. The withheld notices are no longer kept: the next digest makes each mirror list the ledger, in pages. 381d969a has the former code.

| Who continues after a failover | Verdict |
|---|---|
| The next leader by itself, with the stored time | Rejected: after a rollback into a recovery that has since ended, it would issue the same epochs again |
| Nobody; the repeated request starts over | Rejected: frequent failovers would prevent the end, and each would count another loss |
| The repeated request, with the stored time, unless a switch is ahead of that | Chosen. Any other request takes a later time |

Raising the head in the first slice was wrong on reading: heartbeats between the last slice and its commit would have halted the ledger again.

**Test.** `BoundedWorkTest.ANewLeaderFinishesARecoveryWhileTheLedgerStaysHalted` and `RecoveryTest.ARollbackBetweenTwoSlicesOfARecoveryReusesNoEpoch`.
With 120,000 allocations, and 13 switches and three allocators on three busy cores, the command took 11 s and caused no election.
On those cores the new epochs then took 112 s to place, with four elections, before e84a274f bounded the placements. The first election followed a stalled switch.
Each poll of a switch visits every allocation that it is removing, which is a lead for that stall.

**Cost.** The loss notices of a recovery wait for a list of the ledger.
