# B177: a waiting cell blocked `rack add` in another

**Found.** The independent reviewer of the store's fixes. The command stopped after its first switch.

**Cause.** The fix of B62 tells every cell the new addresses, and a waiting cell refused that request.

**Fix.** A waiting cell accepts it.

**Test.** `RollbackTest.AWaitingCellAcceptsTheAddressesOfAnAddedSwitch`, which fails with the fix taken out. The
tester's script and its control exit with 0.

**Cost.** None.
