# B1018: a drain never tried some allocations

**Found** by the simulator with short slices, before any release: "allocation 121 needs a switch and switch 2 has room", for seeds 13000000, 13000002 and 13000016.

**Cause.** Each tick advanced the drain's cursor by four allocations, although the slice could end after the first. If that one had no room and the switch's count
shared a factor with four, the same allocations were skipped in every round. The first draining switch could likewise take every slice from the others.

**Fix.** The cursor advances with each attempt, and the next tick starts with the next switch.

**Test.** `ShortSliceSeeds/SimulationTest`, which fails without the fix.

**B1019** had the same source. With seed 13000007, the drain of an elastic allocation never ended. The drain and the search for room shared one slice, which the drain had
always used up. A second check of that slice did not help. Each now has its own, and that seed is a test.
