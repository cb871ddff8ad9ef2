# B1084: an allocation stayed lost beside an empty switch

**Found by** an independent tester, on real processes. A nearly full switch crashed, and one of its nine allocations found no room on an empty one. Release 0.3.0 placed all nine.

**Cause.** On the switch that replaces a failed one, each allocation keeps its former stages, which always fits. The [search for an assignment](B239-lost-after-power-loss.md) never tries those stages.
It took the rest for unplaceable and changed the stages of one allocation, and the later ones did not follow its assignment. The first allocation also got new stages, because it precedes the choice of the replacement.

**Fix.** Lost allocations share the rule of [drains](B826-drain-stalls-beside-empty-switch.md): if the destination has room for all that the failed switch held, stage by stage, no layout may end that.
The search is left out if every failed switch has such a destination of its own. Leaving it out whenever this one has was rejected, because a small set could then take the only room of another switch's large allocation.

**Tests.** `LostReservationTest.AllocationsThatFilledASwitchKeepTheirStagesOnAnEmptyOne` and `RandomAllocationsThatFilledSwitchesFitAsManyEmptyOnes` fail without the fix.
With 2,001 seeds, the second left an allocation lost 56 times before the fix, and never after it.

**Cost.** A placement on another switch compares 20 counts, and may decode the former layout once more.
