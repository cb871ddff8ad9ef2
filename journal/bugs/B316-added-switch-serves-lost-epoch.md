# B316: a switch that was added again served a lost epoch

**Found by** the independent tester of the operator's tools. A switch was cut off, fenced, removed, and added again. While its TCP traffic was
slow to return, it acknowledged writes of epoch 1, although epoch 2 served elsewhere.

**Cause.** The leader admitted every incarnation that the ledger did not know, as if it were a new and empty process. Its former witnesses then
granted leases before the Configure that removes its allocations arrived. A recovery did the same with an incarnation that the backup lacked.

**Fix.** Such an incarnation starts as down if its heartbeat shows any Configure. It is admitted once it has confirmed that it is empty.
[B339](B339-fenced-switch-changes-cells.md) extends this to a switch that joins another cell with allocations.

**Test.** `ASwitchThatIsRemovedAndAddedAgainGetsNoLeaseForItsLostEpoch` failed without the fix. With twelve switches it passed even so, because the
leader chose other witnesses. The tester's script passes.

**Cost.** One more round trip and commit when a running switch is added again.
