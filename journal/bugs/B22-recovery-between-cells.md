# B22: recovery skipped an allocation between cells

**Found.** The independent tester of the operator's tools. An allocation that the backup caught in a move came back
empty, in an old epoch and with its revoked token.

**Cause.** Recovery renewed only owned records. Between the source's commit and the destination's, neither cell owns the
allocation, and the source sent its old record again afterwards.

**Fix.** The source renews the exported record too, and marks it lost. The destination takes that record and declares
the loss. Every cell is halted before the first recovers, so none can send an old record to a recovered one.

**Test.** `RecoveryTest.RenewsAnAllocationFromEveryStepOfAMoveBetweenCells` takes a backup at each step of the move. It
fails with the fix taken out. Both of the tester's scripts and their controls exit with 0.

**Cost.** None.
