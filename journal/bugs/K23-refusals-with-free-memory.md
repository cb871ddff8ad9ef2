# K23: a request was refused although a switch had enough free words

**Cause.** Its arrays needed room that only several moves could make. A request moves at most one neighbor, and a small or busy fleet has no spare switch.

**Fix.** A queued request gets a [plan](../one-planner.md) with all the moves. A refusal names their number, and starts the first, within its tenant's budget.
A request that no series helps moves nothing.

**Rejected.** Letting the request itself wait for several moves would end the promise that it moves at most one other allocation. Spares in a fleet of
four switches would give up a quarter of its packet rate.

**Still open.** The first attempt of a request without a queue timeout is refused, which is also J26. That case of
`test_free_words_in_too_few_stages_cause_no_refusal` is the expected failure.

**Test.** Its queued case and `ShortageTest` fail without the fix.
