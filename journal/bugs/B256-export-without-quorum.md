# B256: a move out of a cell without a quorum never ended

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** The allocation served in the other cell, but could not be read and got no loss notice.

**Cause.** Only the commit of the move waited for the quorum, so the handover ran and no cell owned the result.

**Fix.** While the responsive switches are no quorum, the leader begins no requested change but a forced removal, a
recovery or one of a lost allocation. It drops its offers and refuses those of other cells.
After 2 s of that in one term, a change fails with
`FAILED_PRECONDITION` and the silent switches.

**Test.** `test_drain_leaves_no_allocation_between_the_cells` and `RollbackTest.ACellWithoutAQuorumSaysSoAndBeginsNoChange`.

**Limit.** A move that was offered before the leader noticed the silence still waits for the quorum, with the same symptom.

**Cost.** The survivors of such a cell cannot be drained until the silent switches return or are removed with force.
