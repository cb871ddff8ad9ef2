# B364: a create was refused although an added cell was empty

**Found by** the independent tester of the operator's tools. It is a case that the fixes of [B11](B11-added-cell.md) and
[B167](B167-added-cell-blocks-notices.md) left.

**Symptom.** Cell 0 was full, and one allocator had restarted with an empty cell 1. A create that first reached another
allocator got `RESOURCE_EXHAUSTED`. So did a growth.

**Cause.** The outdated replica built the request's route from its own number of cells, so cell 0 stored a final refusal. The
replica answered `UNAVAILABLE` instead, but the retry on the restarted allocator got the stored refusal.

**Fix.** The route covers the store's number of cells. A replica follows it up to the first cell that it lacks, and answers
`UNAVAILABLE` there.

**Test.** `tests/faults/test_added_cell_routes.py`: the two tests named `..._continues_in_the_added_cell` failed without the fix.

**Cost.** While no running allocator has the new fleet file, a request whose route reaches the added cell tries no later cell and
enters no queue. A growth into the added cell gets `ABORTED` while its own cell's leader has the old fleet file, as it did before
through a restarted allocator.
