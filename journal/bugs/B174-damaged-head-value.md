# B174: writes succeeded only on a member with a damaged head

**Found.** The independent reviewer of the store's fixes. One changed bit in the head's value lost ten acknowledged
allocations.

**Cause.** Each member decides a transaction from its own records. A campaign from the damaged head succeeded on that
member alone. The others lacked its revision, which the fix of B126 took for no evidence.

**Fix.** A page is refused if another member lacks its revision and none confirms it, so such a leader loads nothing and
acknowledges nothing. The check of B175 then replaces the member.

**Test.** `test_member_with_a_damaged_head_acknowledges_nothing_alone` in `tests/faults/test_store_members.py`, which
fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
