# B209: A move of zero memory set `time` back

**Found** by the independent tester of the clients. With the source's first message delayed, `time` stepped back by 0.8 s.

**Cause.** The bound of the clock offset travels with the chunks after the first, and zero memory had none before the
handover. See K10-time-across-moves.md.

**Fix.** The source sends an empty chunk before it seals.

**Test.** `MoveTimeTest` checks that a chunk between the first and the last has the bound. Its check of `time` alone
passed without the fix. The tester's script `move_sets_time_back` now sees no backward step.

**Cost.** One more round trip in such a move, while the source still serves.
