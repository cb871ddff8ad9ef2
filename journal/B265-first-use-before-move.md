# B265: a recovered allocation that moves just after its first capsule does not expire (open)

**Found by** the independent reviewer of B213's fix, which caused it.

**Cause.** The leader learns of the first use from a periodic traffic report, and a move can remove the allocation before that report.

**Why it stays.** No fix was tried. Any later capsule starts the TTL. B213 deleted allocations in use, which is worse, so its fix stays.

**Test.** `test_ttl_starts_with_a_first_capsule_just_before_a_move` in `tests/faults/test_locked_out_tenants.py` is an expected failure.
