# B258: after a drain, a minority of crashes blocked a cell

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** Three of six switches were drained, two others died, and no change was acknowledged.

**Cause.** The fix of B176 took draining switches out of the voters.

**Fix.** They vote until they are down.

**Test.** `RollbackTest.DrainedSwitchesCountTowardTheQuorum`.

**Cost.** B176 is open again. Powering off most of a cell at once stops its changes even after a drain, so remove such
switches first.
