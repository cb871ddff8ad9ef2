# B712: a leader that halted during a mass placement admitted no `capsule recover`

**Found by** review, and confirmed in the simulated fleet.

**Cause.** While many lost allocations are being placed, the leader counts as saturated and admits only status requests. A tick of the `Relocator` ends that state,
and a halted leader runs none. So a rollback that a switch revealed at that time left the leader saturated for the rest of its term.

**Fix.** The placement saturates only an active leader.

**Test.** `RelocationTest.AHaltDuringAMassPlacementEndsTheSaturation`.
