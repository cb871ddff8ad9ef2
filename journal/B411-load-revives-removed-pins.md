# B411: a loaded snapshot pinned flows to a removed backend

**Found by** the independent tester of the clients. 0.2.0 has it too.

**Symptom.** A balancer's own snapshot from before a `RemoveBackend` was loaded. The flows of that backend failed with `failed_precondition`,
also after further pool changes. Each failed packet renewed its pin.

**Cause.** A finished removal leaves an empty endpoint, which the pool no longer lists in `removed_backends`. The restore after a load
therefore did not scan for its pins.

**Fix.** If a balancer has been cleared or loaded, and the switch's complete generation is two or more behind the stored pool but not 0,
an update also scans for each empty endpoint. It is the scan of a removal, so it stops if a later pool uses the index.
If another backend already has the index, the loaded pins lead to that one.

**Open.** Another balancer's snapshot can pin flows to any of the 64 indexes, and its generation proves nothing. A program accesses an array once,
so a scan removes one index. One further scan with `swap_ge` could cover all indexes beyond the endpoints. It was not tried, for lack of time.

**Test.** In `tests/faults/test_balancer_loaded_pins.py`, both cases of `test_load_revives_no_pin_to_a_removed_backend` fail without the fix.
`test_load_from_a_balancer_with_more_endpoints_fails_no_flow` is the expected failure.

**Cost.** Such an update sends one capsule for each row of a way and each empty endpoint, from each process that starts one before the first ends.
Concurrent changes of a balancer that has ever been cleared or loaded can cause the same scans.
