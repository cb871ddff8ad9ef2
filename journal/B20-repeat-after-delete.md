# B20: A repeated change got `NOT_FOUND` after a delete

**Found by** the independent tester of the allocator. The allocation had moved to another cell and had over 256 later
results.

## Cause

Only 256 results return to the creating cell, and the time before which results may be missing was erased with the
record. The result of a clear or load is on the switch, and went with the allocation.

## Fix

The forwarding record stays while an omitted result is within the retry window. The erasure of a record stores that time
among the results, so later copies get `UNKNOWN`. It does the same with the time of the last clear or load that the
leader authorized. After a failover or an import the delete's own time stands in for that, so a clear with a later ID
than its delete, or before an expiry, can then still get `NOT_FOUND`.

## Test

`test_results_outlast_the_deletion_of_an_allocation_in_another_cell` and
`test_repeated_clear_of_a_deleted_allocation_is_not_refused` in `tests/faults/test_request_results.py` fail on f9d3b18.
The tester's script and its control pass.

## Cost

Up to two short entries for a deletion. A forwarding record can stay for 12 s.
