# B1208: a drain stalled on an affinity group whose records exceeded 393,216 bytes

**Found by** two independent testers: 64 members with 1,024 bytes of metadata and 200 replaced tokens each, beside two empty switches.

**Cause.** One transaction starts all moves of a group. The limit was half of an ordinary transaction, as a rough allowance for the destinations.

**Fix.** The leader counts each record with its destination, against the 1,400 KiB that a single mutation may have.

**Still open,** as a trigger of [K18](K18-blocked-drains.md). The largest records need 1.6 MB: 64 members, each with 20 tables of the longest names, 64 endpoints, 256 replaced tokens, and over 400 allowed racks with numbers of five bytes.
Raising etcd's limit was rejected, because a member of release 0.3.0 would refuse the commit of moves that have begun.

**Tests.** `MoveGroupTest.ADrainMovesAGroupWithLargeRecords`, and the tester's script. `ADrainMovesAGroupWhoseRecordsAreAtEveryLimit` is the expected failure.
