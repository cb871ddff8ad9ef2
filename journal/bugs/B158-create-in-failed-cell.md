# B158: A create hung in a cell that had just lost power

**Found by** the independent tester who checked request histories. The other cell was empty. A metadata update also
timed out behind a resize.

## Cause

A switch accepts placements for 375 ms after its crash, and is never declared down while most of its cell is silent.

## Fix

While most switches are silent, the leader refuses its unanswered creates on them that another cell can take.

The update cannot succeed, because [no change is acknowledged without the switches](B257-create-without-quorum.md). It hung because it
had arrived before the silence was noticed. After 2 s without a quorum, the leader now refuses the changes that wait behind another, as it
refuses new ones.

## Test

`AdmissionTest.ACreateInACellThatHasJustFailedGoesOnToTheNext` failed before the fix. So did
`test_metadata_update_does_not_wait_for_a_resize_in_a_silent_cell` in `tests/faults/test_changes_without_switches.py`, which
expects that refusal. As an expected failure it asked for a success, which the quorum rules out.

## Cost

A pause of most switches for over 375 ms also sends those creates to the next cell.
