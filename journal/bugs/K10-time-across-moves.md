# K10: A move shifted the time of an allocation

**Found** by reading, and reproduced by an independent tester. A move to a host whose clock was 60 s ahead unpinned
active flows. Any move could extend a cached lifetime by a message delay.

**Cause.** The destination took the later of the wall clocks' estimate and the time in the first chunk.

**Fix.** Each acknowledgement has the destination's monotonic clock. From it the source derives an upper bound of the
offset and sends that with later chunks. The destination takes the bound, so time advances by one message delay and wall
clocks play no part. It publishes the offset with a new handover gate, so no handover datagram activates the allocation
earlier. Memory that is all zero has no such chunk, so the source sends an empty one, for one more round trip.

**Test.** `AllocationTimeTest` with a destination 60 s ahead. It failed without the fix. The script
`known_k10_move_to_fast_clock_unpins_flows` exits with 0, and so does its control. `MoveTimeTest` delays the first chunk
of zero memory.

**Cost.** Usually one more publication in a move. `time` gains a message delay with each move. A move from or to a 0.2.0
switch still goes by the wall clocks.
