# B226: a healthy switch paused midway through an upgrade

Found by the independent tester of the operator's tools. With two of six switches upgraded, the allocators and one of the two
stopped, and the other paused.

**Cause.** It needed half of the upgraded switches for its cell lease, not half of the cell.

**Fix.** A cell has no cell leases while a switch of 0.2.0 is up. Waiting for only most to be upgraded has the same flaw.

**Test.** `PartitionTest.SwitchesWithoutCellLeasesDoNotCountTowardTheMajority`, which failed without the fix. The tester's script passes.

**Cost.** B143 is fixed in a cell only once all of its switches are upgraded.
