# B1155: a request never ended after an allocation that it had displaced came back

**Found by** running `RoomChurnTest` with more seeds than CI does. With seed 10, a create had no answer for 18 s, until another allocation was deleted.

**Cause.** A reservation counts on the blocks of the residents that its plan moves away. It kept a finished mover in that list. When the tenant moved it back, its blocks counted again, so
the reservation was too small and others took the difference. The plan then found nothing missing and nothing to wait for, and a committed plan does not expire.

**Fix.** A finished move leaves the list. A plan that lacks blocks and has no shrink to wait for is broken, and is replaced.

**Test.** `RoomPlanTest.ASeriesKeepsItsRoomWhenAnAllocationThatItHasMovedReturns`. `RoomChurnTest` then passed 150 seeds.
