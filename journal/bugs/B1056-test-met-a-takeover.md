# B1056: a test's call met a takeover

**Found by** CI: `test_replica_learns_of_a_deletion_that_it_did_not_hear` got `UNAVAILABLE` for its deletion.

**Cause.** The test was wrong. It cuts a follower off from the leader, and 1 s later calls that leader once over plain gRPC. Since [the leader's judgement](../leader-judge.md), the third allocator takes over at about that time.
The follower then also hears the deletion, so the test had lost its subject.

**Fix.** The follower is cut off from both other allocators, which moves no leadership. The calls, times and assertions are unchanged.

**Second reader: as strict as before.** The follower now hears less, and must still learn of the deletion by itself. With the lookups of `AllocationMirror::ApplyList` left out,
the test failed 3 of 3 runs with "the complete list is [1]".
