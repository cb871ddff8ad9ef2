# B310: requests were refused for the second copy of a move, across cells

**Found by** the independent tester of the core. The same fleet as one cell refused nothing.

**Cause.** An allocation on its way to another cell did not count as leaving, so no request waited for it. A destination cell
refused an offer at once, without regard to its changes in progress.

**Fix.** It counts as leaving. A destination cell leaves a request's offer unanswered for up to 1.5 s if that fits afterwards; after 2 s the
source cell would abort the request. It does not wait for an unanswered offer of its own, because two cells could wait for each other.

**Remaining.** A request asks one cell after another. A move that starts between two of those answers can occupy both cells in turn.
Preventing that needs a snapshot of all cells for each refusal, which was not tried.

**Test.** The first two tests in `tests/faults/test_refusals_during_moves.py` fail without the fix.
`KnownIssueTest.ACreateFindsTheCellThatAMoveVacatesBetweenItsAttempts` is the expected failure.

**Cost.** A request that needs the memory of a move to another cell can wait up to 6 s for it.
