# B20: A repeated change got `NOT_FOUND` after a delete

**Found by** the independent tester of the allocator. The allocation had moved to another cell and had over 256 later
results.

## Cause

Only 256 results return to the creating cell, and the time before which results may be missing was erased with the
record. The result of a clear or load is on the switch, and went with the allocation.

## Fix

The forwarding record stays while an omitted result is within the retry window. The erasure of a record stores that time
among the results, so later copies get `UNKNOWN`.

A switch keeps the results and snapshots of a removed allocation for 60 s. The erasure stores the allocation's tenant and
last switch, and a clear or load that may have run is relayed there. It gets its first result, or `NOT_FOUND` if no copy ran.

A first version answered all of those with `UNKNOWN`. After a failover or an import it took the delete's own time for that of the
last clear, so a clear before an expiry still got `NOT_FOUND`. The bound is now the latest time that any replica accepts.

If the last switch has failed too, or runs 0.2.0, the result is gone and the repeat gets `UNKNOWN`.

## Test

`test_results_outlast_the_deletion_of_an_allocation_in_another_cell` and
`test_repeated_clear_of_a_deleted_allocation_is_not_refused` in `tests/faults/test_request_results.py` fail on f9d3b18.
Three cases of `tests/faults/test_deleted_allocations.py` fail with the first version.

## Cost

Up to two entries among the results for a deletion. A forwarding record can stay for 12 s. A switch keeps up to 32 MiB of
results of removed allocations, and their snapshots count toward its limit for 60 s.
