# B176: a stall stopped a cell whose drained switches were down

**Found.** The independent reviewer of the store's fixes. After a pause of 3 s the cell waited for switches that had
been stopped on purpose.

**Cause.** The fix of B148 made such a pause a cold start, which counted every registered switch.

**Attempt, undone.** Switches that the ledger had as down were not awaited. That let one switch confirm a rolled-back
store, which was [B197](B197-rollback-confirmed-by-minority.md).

**Outcome.** The wait stays, as a cost of B148's fix, so the tester's script exits with 1. `capsule status` gives the reason.
Removing the stopped switches, or starting enough of them, ends it.
