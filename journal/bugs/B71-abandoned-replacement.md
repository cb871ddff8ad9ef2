# B71: an abandoned replacement blocked later ones

**Found.** The independent tester of the operator's tools. The first new host could not start etcd, and the second never
joined.

**Cause.** etcd allows one learner, and one that never started has no name by which its successor could find it.

**Fix.** A member that has waited 5 s to join removes a learner that does not answer.

**Test.** `test_abandoned_replacement_blocks_no_later_one` in `tests/faults/test_store_members.py`, which fails on
f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
