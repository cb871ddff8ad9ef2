# Large values wait for room at the origin

**Problem.** An origin holds 256 MiB of transfers, and refused the next one ([B1102](bugs/B1102-B1104-origin-limits.md)). 7b5a23d6 is the last commit with that.

**Design.** `CacheTransfers` has one queue, in the order of arrival.

- A transfer that waits has no value. The origin holds back the reply to one of its parts, and sends `kOriginRetry` when there is room, when the client repeats the part, or at the next
  maintenance. That paces every client, also one with its own event loop, and delays none of its other capsules.
- A read that finds no room gets a transfer ID all the same. When its turn comes, room is reserved for its client's address and its [key](bugs/B1305-refetch-keeps-room.md), and it reads again. So waiting costs one further call of the store.
- Idle transfers are dropped only while others wait and no part at all has arrived for 0.5 s. The head of the queue blocks smaller values, so abandoned transfers always lead to that state.
- A client whose upload was dropped learns that from its write, and uploads again. An operation starts again at most eight times.

**Rejected, without a measurement.**

| Option | Why not |
|---|---|
| A refusal that the driver repeats like throttling | Its backoff stops the allocation's hits, each repeat of a read calls the store, and small values starve large ones |
| Drop any transfer that is idle for 0.5 s | At a low rate limit all are, so they would evict each other and none would end |
| A capsule that cancels an upload | A killed client, or a dropped `CacheOperation`, sends none |

**Result.** Clients that each write and read eight values of 1 MiB, on four shared cores, one run each:

| Clients | Before | After |
|---|---|---|
| 100 | 60 fail | None fails: 8 s on lanes, 6 s on UDP |
| 200 | Not run | None fails: 14 s |

**Cost.** Each time that abandoned transfers fill the origin, the others wait for 0.5 to 0.8 s. A client of release 0.3.0 does not know `kOriginRetry`, so it fails as before, with another error.

The limit of 256 waiting reads is gone, so more reads call the store twice: a C client's 10,000 reads of 200 KB make 19,996 store reads instead of 10,670.
