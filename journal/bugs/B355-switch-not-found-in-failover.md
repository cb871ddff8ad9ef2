# B355: a registered switch was `NOT_FOUND` while its former cell had no leader

**Found by** the independent tester of the operator's tools, as a new case of B98.

**Symptom.** A switch had changed cells. A drain or a move that met a pause of two allocators for 0.9 s got "switch 4 is not registered".

**Cause.** B98's fix asks the cached cell whether it still has the switch, and took a timeout for a yes. That cell then refused the call.

**Fix.** Without a confirmation the replica asks every cell, until the call's deadline.

**Test.** The paused case of `test_move_reaches_a_switch_that_has_changed_cells` failed without the fix. The tester's script passes.

**Cost.** After such a timeout the call waits until every cell has a leader.
