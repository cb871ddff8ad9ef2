# B310: requests were refused for the second copy of a move, across cells

**Found by** the independent tester of the core. The same fleet as one cell refused nothing.

**Cause.** An allocation on its way to another cell did not count as leaving, so no request waited for it. A destination cell
refused an offer at once, without regard to its changes in progress.

**Fix.** It counts as leaving. A destination cell leaves a request's offer unanswered for up to 1.5 s if that fits afterwards; after 2 s the
source cell would abort the request. It does not wait for an unanswered offer of its own, because two cells could wait for each other.

**Second cause.** A request asks one cell after another. A move that starts between two of those answers can occupy both cells in turn.
A refused create now asks every cell again. A second round alone fails after three moves, so each refusal also stores the cell's count of imports.
If one differs between the rounds, the create gets `ABORTED`. Repeating until two rounds agree was rejected: a cancellation must know every attempt number.
The second round is part of the stored route, so the repeat of a create that an earlier release refused does not get one.

A growth asks only three cells, once each, so its refusal never proved that the fleet has no room. It is unchanged.

**Test.** The first two tests in `tests/faults/test_refusals_during_moves.py` fail without the fix.
`BetweenCellsTest.ACreateFindsTheCellThatAMoveVacatesBetweenItsAttempts` was the expected failure.

**Cost.** A request that needs the memory of a move to another cell can wait up to 6 s for it. A refused create takes two commits in each cell.
