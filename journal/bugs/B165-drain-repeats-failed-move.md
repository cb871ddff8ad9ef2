# B165: One broken link stalled a drain, with no reason

**Found by** the independent tester who checked request histories. The move to the emptiest switch timed out every 5 s.

## Cause

Nothing remembered the destination of a failed move.

## Fix

A drain avoids the destinations that it has failed to reach. When no other has room it gives that as its reason, and
tries them again. A growth or a move without `switch_id` still picks the same switch on each call.

## Test

`RelocationTest.ADrainAvoidsADestinationThatItCannotReachOrGivesTheReason` covers both outcomes. It fails if no destination
is recorded. The tester's script and its control pass.

## Cost

None.
