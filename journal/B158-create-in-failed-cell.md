# B158: A create hung in a cell that had just lost power

**Found by** the independent tester who checked request histories. The other cell was empty. A metadata update also
timed out behind a resize.

## Cause

A switch accepts placements for 375 ms after its crash, and is never declared down while most of its cell is silent.

## Fix

While most switches are silent, the leader refuses its unanswered creates on them that another cell can take. The
metadata update stays open: it waits like any change of a busy allocation, and letting it overtake was not tried.

## Test

`AdmissionTest.ACreateInACellThatHasJustFailedGoesOnToTheNext` failed before the fix. The tester's script still fails
for the update, as does the expected failure in `tests/faults/test_changes_without_switches.py`.

## Cost

A pause of most switches for over 375 ms also sends those creates to the next cell.
