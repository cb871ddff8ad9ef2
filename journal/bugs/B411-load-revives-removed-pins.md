# B411: a loaded snapshot pinned flows to a removed backend

**Found by** the independent tester of the clients. 0.2.0 has it too.

**Symptom.** A balancer's own snapshot from before a `RemoveBackend` was loaded. The flows of that backend failed with `failed_precondition`,
also after further pool changes. Each failed packet renewed its pin.

**Cause.** A finished removal leaves an empty endpoint, which the pool no longer lists in `removed_backends`. The restore after a load
therefore did not scan for its pins.

**Failed attempt.** If a balancer had been cleared or loaded, and the switch's complete generation was two or more behind the stored pool,
an update also scanned for each empty endpoint. That repaired the load of a balancer's own snapshot. An independent tester then showed
that `SetBackend` reuses exactly those indexes, which aborts and restarts the scans. With 100,000 flows, 8 empty endpoints and
10,000 capsules/s, additions and `Open` blocked for 15 to 31 s after a harmless load, and one addition failed. The fix was undone.

**Not tried.** Dropping a reused index from the scan instead of aborting, with one scan for all indexes. Another balancer's snapshot can
pin flows to any of the 64 indexes, which a further scan with `swap_ge` could cover.

**Fix.** A balancer's allocation is [managed](../managed-allocations.md), so it refuses loads. `Open` marks one of an earlier release.
4acd51a is the last commit with the repair of loaded pools.

**Test.** `tests/faults/control_api/test_managed_allocations.py`, and `test_load_revives_no_pin_to_a_removed_backend` in `tests/faults/balancer/test_balancer_pins.py`.
