# B1236: a resize that shrinks one large table and grows another is refused in an empty fleet (open)

**Found by** an independent tester of the limits. Two tables of 10 stages each were resized to 15 and 5. The error said that 1,638,400 words fit no switch, although the caller had asked for 1,310,720.

**Cause.** A move needs the larger size of each table. In place, the second table would have to shift over its own blocks, which takes more than two steps.

**Not fixed.** A shrink followed by a move would refuse a resize that has already dropped rows, if that move fails ([B1001](B1001-mixed-resize-reclaims-nothing.md)). The error now names the cause, and says to shrink first.

**Test.** `KnownIssueTest.AResizeShiftsALargeTableOverItsOwnBlocks` is the expected failure.
