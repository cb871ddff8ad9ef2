# B826: A drain stalled beside an empty switch

**Found by** the tester of the operator's tools. The switch was 70% full.

**Cause.** Each allocation was planned alone, and the first was spread over stages that the second needed.

**Fix.** If the destination has room for all that remains, stage by stage, and the new layout would end that, the allocation keeps its stages.
With several destinations, the drain checks each choice as [lost allocations do](B239-lost-after-power-loss.md).

**Tests.** `test_drain_to_an_empty_switch_ends` was an expected failure. `SwitchChoiceTest.AllocationsThatFilledASwitchDrainToAnEmptyOne` and
`ADrainFindsTheOnlyAssignmentThatFits` are new.
