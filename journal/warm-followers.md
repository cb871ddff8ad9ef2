# Warm followers, large transactions, and the ledger's layout in etcd

**Problem.** With [one ledger](one-ledger.md), a failover pauses every change, and a new leader read and indexed all records first: 60 to 80 us for each
allocation, or over 2 s for 30,000. The target is 1 s. The floor is etcd's election, the campaign's commit, one round of probes and two commits for a change: about 50 ms.

## Followers

A follower keeps the same `CellState` and `Publisher` that a leader uses, and hands them over when it wins.

| Question | Choice | Rejected |
|---|---|---|
| The feed | An etcd watch | The leader's own stream misses the last transaction of a leader that dies, so it needs a read or a watch as well |
| A damaged member feeds it | Each head has a checksum of the previous head and of the transaction. A mismatch causes a read, which two members confirm | A checksum of all records would also verify that read, but the leader would need the hash of every old value, and a restore edits records |
| Deletions | Listed in the head | The watch's own events omit a key that the member has lost, or that the same transaction created |
| After a gap or a rollback | The new read is applied as a difference | A new state would invalidate the references that the leader's parts hold |
| The order within a transaction | Release all blocks, replace the switches, grant all blocks | Key order grants a block before its release |

Results, usage and policies are kept as bytes, and parsed at the takeover. That is most of its remaining 130 ms, during which the head is not renewed.

**Found by measuring.**

- A restarted follower's watch had moved to the leader's member, because its own had not started yet. It died with the leader, and etcd resumes a
  watch that is behind only every 100 ms: 340 ms until the election's event, instead of 130. A watch now returns to its own member.
- The first probes had the time from before the load, so after a load of 200 ms every switch counted as silent. They now follow it.
- The last leader's final batch for the watchers can be lost, and a replica with such a gap lists every allocation. The first batch of a term now repeats the last 500 ms.

**Failover.** `control_bench --tenants 30000 --max-rows 256 --rate 200 --faults 4` kills the leader together with etcd's leader, and reports the longest call around
each kill. It had 48 switches on eight pinned cores of a machine with 32 virtual ones. No call failed, and every run verified all allocations.

| Build | The machine's load average | Median; longest, ms |
|---|---|---|
| Before the three changes above, three kills | 77 | 402; 821 |
| With them | 319 | 1,104; 1,783 |
| With them, on the integrated tree | 147, 161, 112 | 981; 1,025, then 643; 655, then 1,020; 1,226 |
| The same programs, later | About 75 | 287; 318, then 242; 249 |

So the gate of 1 s holds at a load average of 75, and not from 112 on. The cold takeover was not timed alternately with these, nor a fleet of 2,048 switches.

**Not done.** `AllocationMirror` is still fed by the leader, not by its replica's follower: that needs a rule for what a follower may show before the store is confirmed.

## A key for each record, or a log

`store_layout_bench` writes 30,000 records of 600 bytes to three members on eight cores of a busy machine, with two watchers. A change writes its record twice,
a usage record and an eighth of a page of results. The log has one value for each transaction, and an incremental checkpoint that keeps it at twice the live size.

| One run of 8 s each | Keys | Log |
|---|---|---|
| At 2,000 changes/s: p50, p99, ms | 8.8, 44 | 5.3, 22 |
| Changes/s at saturation | 8,800 | 13,200 |
| CPU of all members for a change at saturation, us | 190 | 92 |
| The database afterwards, MiB | 181 | 225 |
| A read of the ledger after each run, s | 1.2, 1.2 | 0.6, 1.0 |

The log is faster and larger. The allocator still uses keys, because they carry the target of 2,000 changes/s and its bursts of 5,000, and the log is a
new stored format: backups, the merge, and the members' comparison of single records all depend on keys. Change to it when etcd is the limit.

The comparison was repeated three times, alternately, for 4 s at 2,000 changes/s and 3 s at saturation:

| | Keys | Log |
|---|---|---|
| p99 at 2,000 changes/s, ms | 16.7, 16.4, 18.5 | 24.8, 13.2, 15.1 |
| Changes/s at saturation | 12,200, 14,500, 10,200 | 18,200, 15,000, 15,300 |
| etcd's CPU for a change at saturation, us | 188, 159, 225 | 81, 98, 92 |

**Keys stay.** At the target rate the two do not differ, and the worst run of keys carries twice the burst target.

A transaction takes 1,000 keys instead of 120, which had limited one ledger to 5,000 changes/s.

## The size of the database

History was compacted every 10 s, whatever its size, and heavy churn took the database to its quota of 2 GiB. It is now also compacted after each 128 MiB.
A smaller limit would compact a revision while a follower still reads it.

`StoreClientTest.CompactsTheHistoryBySize` checks that on three members. No run was long enough to show that etcd's compaction keeps up at saturation.
