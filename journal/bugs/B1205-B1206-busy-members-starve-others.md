# B1205, B1206: an allocation that always had a change waiting starved a drain or a deletion

**Found by** an independent tester of the control plane, with 16 threads that rotated a token.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B1205 | A drain or a new epoch waited without a reason for a member of its rack group that had to move first | That member began its next change as soon as one ended | `MemberHolds` holds back its changes for up to 0.5 s, as a move group does, and the search runs again once it is idle |
| B1206 | The deletion of a set of shards got no answer | It waited for one busy shard at a time, and only the changes of shard 0 waited behind it | Those of every shard do |

For B1205, searching again when the member's change ends was rejected: it fails if the relocated allocation is always busy too.
For B1206, deleting each shard when its change ends was rejected, because a part of the set would be visible for longer.

**Tests.** `BusyMemberTest.AnAlwaysBusy*`, `ShardTest.ADeletionPrecedesTheLaterChangesOfBusyShards`, and the tester's scripts.
