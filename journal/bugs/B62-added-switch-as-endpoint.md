# B62: an added switch was accepted as an endpoint

**Found.** The independent tester of the operator's tools. A switch was added to one cell and named as an endpoint in
another.

**Cause.** A cell knew its own switches and the fleet file as of the allocator's start.

**Fix.** `switch add` returns once every cell has stored the new addresses.

**Test.** `test_switch_that_was_added_to_another_cell_is_no_endpoint` in `tests/faults/test_switch_registration.py`,
which fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** About 50 bytes in each cell's record for each added switch. Its addresses stay refused after its removal.
