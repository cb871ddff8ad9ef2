# B215: a loss notice waited for the destination of a move

**Found by** the independent tester who checks recorded histories. The source had crashed, the destination got no commands, and no notice came in 15 s.

## Cause

The destination may have the contents, so the leader waited without limit for it to confirm the move or its cancellation.

## Fix

The loss is declared 0.5 s after the source's failure. The new epoch still waits until the destination cannot serve the old one.
If a destination in another cell turns out to have activated, that cell takes the allocation over in the new, empty epoch. A growth into
another cell therefore keeps its new size and succeeds, with the state `LOST`.

A source that is up keeps its contents, so the wait for one whose destination has failed stays.

## Test

`test_loss_of_a_source_is_declared_while_the_destination_gets_no_commands` in
`tests/faults/test_requests_during_moves.py` fails without the fix.
`MoveTest.AFailedSourceGivesALossNoticeWhileTheDestinationSendsNoReport` crashes the source at each step of three kinds of move.

## Cost

Contents that had reached a destination which cannot report are given up. A datagram stops that switch (B267).
