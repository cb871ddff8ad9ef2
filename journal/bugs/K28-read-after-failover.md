# K28: a read showed an acknowledged change as in progress

**Found by** the independent reader who listed the promises. After a failover, a get, list or watch showed `INSTALLING`,
`RESIZING` or `MOVING` for as long as the new leader did not hear the switch.

## Cause

The leader answered on the switch's report, and stored the completion up to 100 ms later.

## Fix

The answer to a create, resize, move or update waits for the commit of its completion.

Holding the reads of such allocations at the new leader was rejected without a trial. A silent switch would then block
every list and the start of every watch, which carries the loss notices.

## Test

`tests/faults/test_failover_reads.py` fails without the fix. `AResizeInPlaceCostsTwoTransactions` counts the new cost.
`MergedResizesReportTheLossOfTheirSwitch` killed its switch on the first answer, which now comes after the merged resize has
reached it. It kills it on the commit of that resize instead, with the same assertions.

## Cost

A change waits for two transactions instead of one. What a leader of 0.2.0 acknowledged can still show as in progress.
