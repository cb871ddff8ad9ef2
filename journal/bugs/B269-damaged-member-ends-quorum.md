# B269: a member with one damaged record stopped itself and ended the quorum

**Found.** The independent reviewer of B126's fix, which caused it. One allocator was down, and a byte of a tenant's key
changed in another's database. Every change of every tenant then failed.

**Cause.** The supervisor stopped a damaged member at once, but without a quorum its replacement needs every allocator.

**Fix.** The member keeps voting until the others are a majority or every allocator answers. `capsule status` shows the
damage meanwhile. A read of the damaged record fails, because no second member confirms it.

**Test.** `test_damaged_member_keeps_the_quorum_until_it_can_be_replaced` in `tests/faults/test_store_divergence.py`.

**Cost.** A replacement begins up to 2 s later for each member that does not answer.
