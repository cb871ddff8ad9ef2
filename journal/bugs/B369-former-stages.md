# B369: an allocation no longer fitted the stages of its former switch

**Found by** the independent tester of the operator's tools.

**Symptom.** After a power loss of a fleet that was 99% full, one allocation stayed lost, although all others were on their former switches.

**Cause.** [B239](B239-lost-after-power-loss.md)'s fix kept the switch but chose the stages anew, in ID order. That left enough words, in too
few stages.

**Fix.** A lost record keeps its layout, and a new epoch on the former switch or its replacement takes the same stages.

**Test.** `RelocationTest.AllocationsThatFilledASwitchFitItsStagesAgainAfterAFailover` fails without the fix. A first version with only creates
and deletes passed without it, so it uses growths.

**Cost.** One additive field in the record of a lost allocation.
