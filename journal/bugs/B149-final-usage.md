# B149: `tenant delete` printed incomplete totals

**Found.** The independent tester of the operator's tools. The capsules of the last second were missing.

**Cause.** A deletion was answered before the switch's next periodic report.

**Fix.** That of B30: the report that confirms a removal has the allocation's capsules.

**Test.** `UsageTest.HasEveryCapsuleOnceTheDeletionIsAnswered`, which fails with the fix taken out. The tester's script
and its control exit with 0.

**Cost.** None.
