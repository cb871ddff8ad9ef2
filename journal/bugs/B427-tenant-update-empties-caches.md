# B427: one tenant update empties every replica's tenant cache

**Problem.** A change of the one version key emptied the whole cache. Each watch then read its tenant through Raft before its next heartbeat, 32 at a
time, and changes waited in the same queue. With 9,600 watchers, calls timed out for 11 s. The leader also read all tenant records again, and parsed them
on the main thread.

| Option | Verdict |
|---|---|
| A log of names in the version key | Every update would compare and swap one key |
| A key for each changed tenant | Each poll after a change reads all of them |
| Tenants in the ledger | Removes the cache, and is the final design. It is a larger step |
| A version key for each of 256 groups | Chosen: one more blind write, and one more read after a change |

A replica drops the changed groups, about 117 records each at 30,000 tenants, and reads them again in the background. The reconciler takes its records from
that cache. A watch compares its group's generation without leaving its thread. A list of tenants yields after every 128 records.

**Remaining.** Lists, scrapes and the dashboard still read pages of about 2 ms from the leader, and the usage of all tenants in one step. Their effect on the
resize p99 was not measured.

**Test.** `TenantDirectoryTest.AnUpdateKeepsTheCachedRecordsOfOtherGroups`.
