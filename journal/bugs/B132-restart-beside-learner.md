# B132: a restart during a replacement stopped the store

**Found.** The independent tester of the operator's tools. A follower restarted while the third member was a learner.

**Cause.** The learner counted as the one lagging member that may start.

**Fix.** That of B70: only voters count.

**Test.** `test_voter_restarts_while_another_member_is_a_learner` in `tests/faults/test_store_members.py`, which fails
on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.

The first version of the test passed on f9d3b18, because its learner had the newest log. It now lags too.
