# B339: a fenced switch could not join another cell

**Found** as a lead from a review of the code, and reproduced by the developer of the fix.

**Symptom.** A switch with an allocation was cut off, fenced, removed and added to another cell. After the partition it stayed
silent until it was restarted, although the runbook lets it keep running.

**Cause.** A switch followed another cell only without allocations. The removal ended the leader's session, so the switch never heard that its own were lost.

**Fix.** A switch with allocations also follows another cell if it has no lease, its own cell has not probed it for 1 s, and the other cell's
confirmed ledger has no serving incarnation of it. Its heartbeat then reports the foreign allocations, so it starts as down, as in B316, and gets no
lease until it is empty. Until the first Configure it can return to the cell that owns them.

**Test.** `test_switch_that_was_fenced_with_an_allocation_changes_cells` in `tests/faults/test_switch_registration.py` failed without the fix.

**Cost.** One field in the heartbeat.
