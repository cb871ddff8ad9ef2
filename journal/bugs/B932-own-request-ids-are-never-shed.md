# B932: an overloaded allocator did not shed calls with their own request ID

**Found by** the author of the fix of [B723](B723-repeat-gets-definite-refusal.md), which had marked all such calls as retries. The last commit with that is 6fbea85b.

**Fix.** The first attempt of such a call says that it has had no earlier attempt. An overloaded replica passes it to the leader with a refusal, and outside
its backlog. The leader answers or joins a request that it knows, and otherwise discards it without a write. The library reports that as `UNKNOWN`, because an
earlier call with the ID may still arrive.

| Option | Verdict |
|---|---|
| Refuse in the replica, with `UNKNOWN` | Rejected: the repeat of admitted work would not get its result while the overload lasts |
| Store the refusal, which makes it definite | Rejected: it costs a write, uses the ID up, and cancels an earlier copy that waits |

**Test.** One for each of the three steps: `RpcLoopTest.ACallWithTheCallersRequestIdCountsAsARetry`,
`LoadShedderTest.LeavesACallWithItsOwnRequestIdToTheLeaderAndAdmitsARetry` and `ChangeTest.AnOverloadedReplicaGetsOnlyTheChangesThatTheLeaderKnows`.
A test on real processes (last in cb8ca9eb) showed the shedding and the repeat's result in 10 of 12 runs, and was removed. On starved cores its load once
reached no overload, and once took so long that the first result expired.
