# B357: an origin at a floating address was never fenced

**Found by** the independent tester of the data plane and clients.

**Symptom.** The IP of endpoint 0 moved to a second host, whose origin served and acknowledged a write. That host and the switch failed,
and the IP returned. The first origin resumed without `Serve` and returned the overwritten value.

**Cause.** The first origin was still endpoint 0, so it renewed its lease at the allocators, and it ignored the
[takeover record](B123-replaced-origin-resumes.md) because it saw that under the lease. The successor took the same address as proof that
its predecessor had ended.

**Fix.** An origin ignores only the updates that it saw before the switch last confirmed it as the owner, so the record ends its
renewals. The control table has a 16-bit hash of the holder's boot ID and network namespace. A successor at the same address with
another hash, or one that finds an empty table, makes the record first and then waits for the lease.

**Rejected.** The record alone leaves the lease that is running, in which the address can return. Waiting at every restart would cost a
restart in place 5.6 s.

**Limits.** An origin of release 0.2.0 renews whatever the record says, so its successor at the same address does not wait. Neither does
one whose hash is equal by chance, 1 in 65,535; its record still fences the predecessor within 5 s.

**Test.** The four cases of `test_origin_that_gets_a_floating_address_back_is_fenced` in `tests/faults/test_cache_fencing.py` fail without
the fix.

**Cost.** `Serve` takes 5.6 s after a killed origin at the same address on another host or in another container. Two updates by other
programs while the switch is silent end the origin's renewals at the allocators, unless they [change only the metadata](B379-metadata-updates-fence-origin.md).
