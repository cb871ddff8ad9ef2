# L13, L14: two history checks excused too much

**Found by** an audit of the checker. Neither is known to have hidden a failure.

**L13.** In the scenario `consolidation`, a fault of any switch excused the loss and the unanswered capsules of every allocation, because a watch may skip the record that names a
move's destination. A skipped record leaves a gap in the revisions. So only a gap, or a move that a client saw, is an excuse now. The leader's events would not do,
since a failover can lose them. `CheckerTest.ConsolidationExcusesALossOnlyIfARevisionWasNotSeen` covers it.

**L14.** The `notice` check accepted `unreachable` while most of a cell was off, although the promise speaks of the fleet. It now counts the fleet, so `cell_kill` requires `lost`
within 2 s. `CheckerTest.AnUnreachableNoticeSufficesOnlyWhileMostOfTheFleetIsOff` covers it.

Both scenarios passed the stricter checks in four runs each, with three seeds. Their latest loss notice came after about 1.4 s.
