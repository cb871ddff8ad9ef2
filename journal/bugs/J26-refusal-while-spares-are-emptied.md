# J26: a large request was refused while the spare switches were being emptied

**Found by** a reading of [the journal](../consolidation.md), and measured with `aging_benchmark`.

**Cause.** Earlier large requests, or a burst, had used the spares. The leader empties them within a second or two, but a request without a queue timeout was refused at once.

| Option | Result |
|---|---|
| Run a series for the request | Rejected, as in [K23](K23-refusals-with-free-memory.md): a request moves at most one other allocation |
| Wait whenever the search finds a series | Not built. Those searches are spaced, so most refusals have none |
| Wait for the moves that happen anyway | Chosen |

**Fix.** A request that would fit an empty spare tries again every 100 ms, for up to 2 s. The wait ends when the `Consolidator` finds no move. At most 16 requests wait, which bounds their searches.
The first version used the stored number of spares, which is still 0 just after a burst has taken the fleet past half full.

**Result.** See [the table](../one-planner.md#refusals-under-growth).

**Left.** Requests are still refused if a burst outlasts that wait, if over 16 wait, or if traffic leaves the fleet no spares. That is K23.

**Cost.** A refusal in a fleet with spares comes up to 0.3 s later, or 2 s while consolidation is busy.

**Tests.** `ConsolidatorTest.ALargeRequestAfterABurstWaitsForASpareSwitch` and the test after it.

`ScaleKnownIssueTest.ALargeRequestWaitsForASpareSwitchWithManySmallAllocations` is the expected failure: a burst of 192 allocations for each switch outlasts the wait, and one of 48 does not. The request is granted with a wait of 10 s.
