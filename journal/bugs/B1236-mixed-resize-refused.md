# B1236: a resize that shrinks one large table and grows another is refused in an empty fleet (open)

**Found by** an independent tester of the limits. Two tables of 10 stages each were resized to 15 and 5. The error said that 1,638,400 words fit no switch, although the caller had asked for 1,310,720.

**Cause.** A move needs the larger size of each table. In place, the second table would have to shift over its own blocks, which takes more than two steps.

**Not fixed.** A shrink followed by a move would refuse a resize that has already dropped rows, if that move fails ([B1001](B1001-mixed-resize-reclaims-nothing.md)). The error now names the cause, and says to shrink first.

Two other designs were worked through on paper, and not built:

- A move at the current size to a layout chosen for the two steps. It solves (10, 10) to (15, 5), but not (8, 8, 1) to (1, 8, 8) stages. There the last table needs 8 of the last 11 stages,
  of which the middle one holds at least 7, and the shrink can relocate at most 3.
- Further steps in place between the shrink and the growth, with all blocks held from the start. That covers the whole kind, but adds a state to the stored operation.
  A leader of release 0.3.0 that takes over in that state aborts in `BeginPendingGrowth`, so it needs a new ledger version.

**Test.** `KnownIssueTest.AResizeShiftsALargeTableOverItsOwnBlocks` is the expected failure.
