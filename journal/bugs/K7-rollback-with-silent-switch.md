# K7: a rollback was served while the switches that knew were silent

Known from reading, in rollback-and-recovery.md. After a rollback of most disks a cell denied an acknowledged allocation.

**Cause.** One switch, or none, knew of a change before its acknowledgement, and any half confirmed a cold start. One cell
knew of a tenant change, and any cell confirmed the tenants. Neither pair of sets had to meet.

**Fix.** The ledger lists the voters. At least half know of a change before it is answered, through one coalesced round of
probes, and a cold start needs more than half. A new list counts by itself only once a quorum of the old one knows of it.
The commit of a move to another cell waits too. A tenant change needs more than half of the cells, and using tenants half.
Most of all registered switches acknowledge too, and a cold start needs half of those ([B255](B255-staggered-power-loss.md)).

**Why half acknowledges.** Two halves cannot both proceed. With a majority for changes, a cell of two, or of two racks, would
stop at one crash. So the cold start gives way: exactly half ends it only if one of them has restarted, or a voter was removed.

**What no rule can notice.** A restarted switch knows nothing. A rollback after which restarted switches answer, and those
that remember are silent, looks like a power loss, from which half of the switches must resume. The cell halts when one
that remembers returns. A cell whose switches have all exited acknowledges without them, for the same reason. The records of
the default tenant that a create makes are covered only by that create's cell.

**Open.** If half of the cells or more have no quorum, the others acknowledge a tenant change ([B262](B262-dead-cell-blocks-tenants.md)).
After a rollback of all disks, with only the switches of the former answering, the old tenant record is served until a
switch that knows returns. Half of the cells must be able both to change tenants and to resume, and two halves need not
meet. `test_cell_that_missed_a_tenant_change_does_not_confirm_its_loss[2]` is an expected failure. The same holds within a
cell for a change acknowledged by exactly half of its switches, after one of them restarted. `test_evenly_split_cell.py` has its expected failure.

**Why no rule closes these cases.** Split the switches into halves A and B, and cut B off at time T. Compare two runs:

1. A change is acknowledged while B is cut off. The allocators stop, all disks go back to T, and then only B answers.
2. The allocators crash at T, and stay down for as long. Then only B answers.

The disks, the memory of B and all later messages are the same, so the allocators act the same in both. They must either
not acknowledge in the first run, or not serve in the second. Each choice breaks a promise:

| Halves | The first run must acknowledge | The second run must serve |
|---|---|---|
| Two cells | Faults of one cell's switches delay no change of another (`test_creates_and_tenant_changes_use_the_other_cell`) | The same promise after a restart of the allocators (`test_cancellation_while_another_cell_waits_after_a_cold_start`) |
| One cell, and a switch of B restarts after T | Half of a cell acknowledges, as it must when it is all that has returned from a power loss | The fleet resumes from a power loss with half of each cell |

No restart is needed between cells. Within a cell the cold start already waits unless a switch has restarted. A fixed tie-breaker,
such as cell 0, only makes the promise fail for one of the halves. Evidence that survives, such as a disk in each switch,
does not help either, because B has never heard of the change. Waiting for more than half of the cells would make every restart of
the allocators with one dead cell of two an outage of all tenants, to cover a rollback of every disk between two opposite
partitions. So the cold start still accepts half.

**Failed attempt.** Holding back the offer of a move too aborted moves whose source cell had only paused.

**Test.** The first two of `test_switch_held_evidence.py`, and `RollbackTest.NoSetOfSwitchesConfirmsALostChange` with the two
after it. All failed without the fix. Two tests that assumed one informed switch, or none, were replaced.

**Cost.** A datagram to half of the cell and back for each group of changes. With 48 switches on an overloaded machine, the
median create went from 4.1-4.9 to 7.2 ms and the resize from 3.8-4.4 to 6.3-6.8 ms (two runs of 200). That includes the
second commit of K28's fix. While most voters are silent no change of the cell is acknowledged, and while that holds for all
cells no tenant change is.

## Second fix: strict majorities of at most nine voters

The sections above describe 4acd51a, the last commit with the half rules. Their argument holds, but it protects availability
that the product does not promise, at the price of a wrong answer. The rules now give up that availability.

**Rule.** `VoterConfig` has one predicate: in each list a strict majority has voted, or nobody is missing. A voter that was removed with
`force` abstains. In a cold start so does one whose incarnation is not the ledger's, because only the recorded process is known to have run
during all lost writes. A cold start also needs half of all switches, since an empty store has no voters. Tenant records wait for every cell.

| Option | Why not |
|---|---|
| A cold start waits for every switch | One dead switch of 48, or of 2,048, would stop the cell after each restart of the allocators |
| Strict majorities alone | The one switch in both majorities may have restarted |
| Every switch votes | 25 probes for each round with 48 switches and 1,025 with 2,048, against 5 |
| Shrink the list to the switches that are up | With the list {1} in the rolled-back ledger, one restart hides what later voters acknowledged. It also caused B255 |
| Drop a removed voter from the list at once | Of five, {3, 4, 5} acknowledge, 4 and 5 are removed, and {1, 2} confirm the loss while 3 is silent |

These were rejected by reasoning, not built.

**Side effect, found by reading.** A cell whose switches had all exited used to have no voters, and so a quorum. Now it has none, and its lost
allocations could not have left it. Offers and commits of lost allocations therefore bypass the voters, as their new epochs within a cell always did.

**Assumption.** If every voter that knew of a change has restarted or was removed, nothing distinguishes the rollback from a power loss.
That takes a strict majority of the voters.

**Tests.** Both expected failures pass. `VoterConfigTest` checks every set of informed and restarted voters for 1 to 9 voters, and 3,000 random
histories of restarts, removals, delayed probes and joint changes, each with rollbacks to every earlier version. `VoterSetTest` runs each clause in a cell.

**Cost.** After a power loss, a dead voter needs the operator. A cell of two refuses changes while its one voter is down. One waiting cell blocks all tenants.
