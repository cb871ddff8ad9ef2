# B362: a lost growth took the default quota of its source cell

**Found by** the independent reviewer of B305's fix.

**Symptom.** Both switches of a growth into another cell crashed. Until the destination returned, the source cell refused every create of the tenant.

**Cause.** The lost record stays in the source cell at its new size, which only the destination cell had checked, and counted in both.

**Fix.** Other requests leave it out of the default quota while it has no switch. It gets one in that cell only if the whole sum fits.

**Rejected.** Not charging the record at all would also hide it from the count of a fleet-wide quota that the tenant has just been given.

**Test.** `MoveTest.AGrowthThatIsLostOnItsWayToAnotherCellExceedsNoDefaultQuota` now creates an allocation meanwhile, which fails without the fix.

**Cost.** Those requests can take the quota that the lost allocation would need to return in the source cell.
