# B173: a recovery beside a 0.2.0 leader revoked no credential

**Found.** The independent reviewer of the store's fixes. The command printed "no cell is halted" after it had emptied
the fleet.

**Cause.** The fix of B128 sent the halt as a recovery with an extra field. A 0.2.0 leader ignored the field, and
recovered before the revocation.

**Fix.** The halt is a request without a body, which 0.2.0 refuses. A fleet of one cell needs no such request.

**Test.** The tests have no 0.2.0 program, so only the reviewer's script covers the mixed fleet. `RecoveryTest` sends
the new form of the request.
`FleetRecoveryTest.ALeaderThatIgnoresTheRecoveryStepRefusesAHalt` fails if the halt keeps its body.
The tester's script and its control exit with 0.

**Cost.** The recovery of several cells is refused until their leaders are upgraded.
