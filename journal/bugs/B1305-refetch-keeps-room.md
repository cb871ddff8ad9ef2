# B1305: a large value that changed its size kept the origin's room for 5 s

**Found by** the tester who read the fix of [B1102](B1102-B1104-origin-limits.md), which introduced it.

**Symptom.** One asyncio client had more than 256 MiB of reads pending, and the values were rewritten with another size, or deleted, before their turn.
The large values of every client then waited at an idle origin.

| Reads of 1 MB; one run each, on shared cores | Before B1102's fix | With the bug | Now |
|---|---|---|---|
| 800, with a new size every 50 ms | 4.8 s | 16.7 s | 4.1 s |
| The slowest read of 2 KB beside them | 0.7 s | 2.9 s | 0.2 s |
| 2,000, deleted after the first capsule | 3.0 s | 36.5 s | 3.2 s |
| The slowest read of 2 KB beside them | 0.4 s | 4.7 s | 0.3 s |

**Cause.** The room of a download that reads again was reserved for its client and the value's size. An answer with another size, a small value,
an absent key or an error did not match, so the room stayed reserved for up to 5 s. 256 such reservations filled the origin.

**Fix.** A download's ID has 16 bits of its key's hash, so the reservation belongs to the client and the key. Every answer of the store ends it,
and a large one takes its room ahead of the queue.

**Rejected.** Any read of the client ends one of its reservations. A bypass does not show whether it is a refetch, so small reads would take the room of large ones.

**Tests.** The four `CacheTransfersTest.*Refetch*` fail without the fix.

**Cost.** Two comparisons for each miss; not timed. The IDs of two origins for one key differ in 48 bits instead of 64.
A read that the origin refuses without calling the store, or that its client abandons, still leaves its room reserved for up to 5 s.
