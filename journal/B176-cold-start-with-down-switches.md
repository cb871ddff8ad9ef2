# B176: a stall stopped a cell whose drained switches were down

**Found.** The independent reviewer of the store's fixes. After a pause of 3 s the cell waited for switches that had
been stopped on purpose.

**Cause.** The fix of B148 made such a pause a cold start, which counted every registered switch.

**Fix.** A switch that the ledger has as down is not awaited, unless none is up. It is still checked when it returns.

**Test.** `RollbackTest.AColdStartAwaitsNoSwitchThatWasDownAlready`, which fails with the fix taken out. The tester's
script and its control exit with 0.

**Cost.** Fewer switches confirm such a start.
