# B150: A client could not use a restored allocation

**Found** by an independent tester of the operator's tools. It had seen the deletion, and still held the old handle.

**Cause.** A new handle shared the state of the old one, where deletion is final.

**Fix.** Opening a deleted allocation in a later epoch makes a new state. Old handles stay deleted.

**Test.** `ProberTest.DeletedAllocationOpensAgainOnlyInALaterEpoch`. It failed without the fix. The script
`client_cannot_open_restored_allocation` exits with 0, and so does its control.

**Cost.** None.
