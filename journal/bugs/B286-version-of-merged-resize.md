# B286: a merged resize reported a lower version at a higher revision

**Found by** the independent tester who checks recorded histories. The switch crashed during merged resizes.

**Cause.** Each result got a revision just below that of the loss, but kept the version that was planned for it. A read
had already shown the last resize's version at a lower revision.

**Fix.** Those results have the lost record's version, like that of a shrink of a lost allocation.

**Test.** `ResizeMergerTest.AHigherRevisionHasNoLowerVersionAfterASwitchCrash` fails without the fix.

**Cost.** Such results share a version, and differ in their revisions.
