# B123: a replaced origin resumed in a new epoch

**Found by.** The independent tester of the data path.

**Symptom.** An origin was paused and replaced, and its successor and the switch crashed. Registered again, it
served its old store without `Serve`.

**Cause.** A forward from an empty table entitled an origin to that table, even without a lease. The only record of
the takeover was lost with the epoch.

**Fix.** Without a lease, the origin needs the allocator to confirm that it has been endpoint 0 throughout.
Replacing and restoring it raises `metadata_version` twice ([B38](B38-overwritten-endpoints.md)), so a rise of at
most 1 is proof. Reads from an empty table wait for that too. A successor at the very same address, as behind
a NAT, changes no endpoint, so `Serve` raises the version twice itself unless its predecessor has handed over.

**Still open.** `Serve` needs no allocator. If a successor at the same address reaches none in its whole life, and the switch then
crashes, no record of it exists. `test_origin_that_was_replaced_at_the_same_address_does_not_resume` has that as an expected
failure. Its other case fails without the two updates.

**Test.** `test_origin_without_a_lease_resumes_in_a_new_epoch_unless_it_was_replaced` in
`tests/faults/test_cache_origin.py` fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** An origin that loses both its lease and its epoch while the metadata changes twice must call `Serve`
again. A takeover waits up to 0.2 s for the allocator.
