# B433: the only member waited for the operator after a defragmentation

**Cause.** A defragmentation changes the database's inode, as a copy does. If the allocator had not requested it, the database counted as
an unverified copy, which no other member could verify.

**Fix.** A sole member receives no copy, so it marks none.

**Test.** `test_sole_member_does_not_take_a_defragmented_database_for_a_copy`.
