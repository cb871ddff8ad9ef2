# B376: two copies of a request got `NOT_FOUND` and `CANCELLED`

**Found by** a developer, with seed 310274 of the simulator. It was not shown on real processes. Neither copy ran.

**Cause.** The allocation had left its creating cell and was deleted. The last owner stored `NOT_FOUND` for a forwarded copy after
it had returned its results to the creating cell. A cancellation then left a tombstone there, which decided the next copy.

**Fix.** A former owner stores no new result. It sends the request back with `is_allocation_deleted`, and the creating cell decides
it although it may still have its forwarding record.

**Considered, not built.** Letting `NOT_FOUND` override a tombstone: a successful cancellation would not be followed by `CANCELLED`.
Waiting until the forwarding record is erased: only 64 are checked each second.

**Test.** `MoveTest.ARefusalForADeletedAllocationOutlastsItsForwardingRecord` failed without the fix.
`test_creating_cell_refuses_a_change_while_it_still_forwards` in `tests/faults/test_moves_between_cells.py` covers the routing.

**Cost.** Two additive fields, and one more hop for such a refusal. The fix applies once every allocator is upgraded.
