# B135: Changes of a lost allocation waited for a switch that cannot be fenced

**Found by** the independent tester who checked request histories. A growth and a delete had no answer after 8 s.

## Cause

Both wait for the fencing, and neither had a timeout.

## Fix

A growth or update is refused with the reason, 5 s after the loss. A delete still waits, so this is a partial fix. The
switch may be serving behind a partition, and an answer would acknowledge a deletion while the token still works.

## Test

`FailureTest.OnlyADeletionWaitsForASwitchThatCannotBeFenced` failed before the fix. The tester's script still fails for
the delete.

## Cost

None.

## Considered for the delete

The cell lease stops most lost epochs within 1.2 s, so the answer could follow its end. It was rejected on reading, because that lease is no proof: a sole
survivor (B143) and a cell with a switch of 0.2.0 have none, and a removed peer that still runs may keep granting it.

**Ended by [one lease](../one-lease.md).** A switch is now declared down only once it is fenced, which takes half of the fleet's grantors instead of three particular witnesses. After a loss notice, no change waits for that switch. While most of the fleet is silent there is no notice, and changes are refused.
