# B70: one lost disk stopped a store of two voters

**Found.** The independent tester of the operator's tools. After `--trust-data-directory`, one more lost disk left three
running allocators without a quorum.

**Cause.** The start took the members from the fleet file. The removed member used up the one start that a lagging
member gets, and the empty one gave etcd a list of three members.

**Fix.** Once the newest log's member runs, the others ask its peer URL for the members, which works without a quorum.
Only voters count, and an empty member joins with that list.

**Test.** `test_store_of_two_voters_survives_a_lost_disk` in `tests/faults/test_store_members.py`, which fails on
f9d3b18. The tester's script and its control exit with 0.

**Cost.** None. If one of two voters also loses its address, a restore is still needed, and the status says so.

After the fix, 141 random rounds of kills, each with one lost or rolled-back disk, on three and five allocators, all ended
with a quorum.
