# B711: a drain repeated a move group that could not end

**Found by** review of the source of release 0.2.1.

**Cause.** A 0.2.1 source seals a member only once it has sent the first pass of `MoveGroup.move_count` moves itself. During an upgrade, the leader also started
groups with several sources. Each would time out after 5 s, and the drain would then blame the destination.

**Fix.** The leader starts no such group, and the drain names the switch of the earlier release.

**Test.** `MoveGroupTest.ASwitchOfAnEarlierReleaseMustBeTheOnlySource`.
