# B330: the history check reported a double grant that was none

**Found by** a run of `cells_drain_random`, before that scenario gated CI.

**Symptom.** One list showed a block of switch 8 in two allocations.

**Cause.** One of them changed cell during the call, so the replica read it about 0.1 s after the other. The watch shows that the other had been
resized by then, and later lists show it without the block. The guarantees allow this, and so did the checker, if the allocation's
epoch had been installed in another cell. This one changed cell while it was lost, so only its previous epoch had been.

**Fix.** The checker also looks at earlier epochs. The product is unchanged.

**Test.** `CheckerTest.AcceptsOverlappingBlocksForALostAllocationOnlyIfItChangedCellDuringTheListing`. The recorded history passes now.
