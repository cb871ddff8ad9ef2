# B127: a delayed `capsule recover` emptied a healthy fleet

**Found.** The independent tester of the operator's tools. The replica that ran it was paused while a second call
succeeded.

**Cause.** Only the front end checked for a halt, from a status that it had read earlier.

**Fix.** The cell refuses a recovery unless it is halted, and any step whose status is older than its last recovery.

**Test.** `RecoveryTest.ALateRequestNeitherHaltsNorRecoversAgain`, which fails with the fix taken out. The tester's
script and its control exit with 0.

**Cost.** A new field in the cell's record.
