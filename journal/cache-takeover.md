# Replacing a cache origin without a time limit

The first takeover sent no fill for 1 s, and a write that ended later than 850 ms invalidated again before its reply.
By reading, two stale reads remained. A store write that took over 1 s landed behind the successor's fill. And a
replaced origin with another store kept answering clients that bypassed the switch.

## Writes in progress

Nobody but the store can tell a dead origin's write from a slow one: even a killed process may have a statement waiting
for a lock in a database.

| Option | Verdict |
|---|---|
| A longer delay | Moves the limit |
| A fencing token in the store | Exact, but few stores can check one. Kept as the optional `FenceEarlierOrigins` |
| A second invalidation after every write | A round trip for each write, and a crash between the two leaves the stale row |
| A counter of writes for each group of keys | Adds a capsule to each write, and a timeout leaves the count unknown |
| A bitmap of key groups, cleared periodically | At 10,000 writes/s nearly all of 1,000 bits are set when the origin dies |
| A slot for each write in progress, with the key's fingerprint | Chosen |

The default shape uses all 20 stages, so the slots share the generation's array. Its block of 128 words was allocated
anyway. A capsule accesses that array once, so the invalidation cannot both check the generation and register the
key. It does one compare-and-swap on the slot instead, and a successor changes every slot, which makes the swap the
fence too. The next write overwrites the slot, and a timer clears idle ones. A write thus costs no further capsule,
and the programs and the client's work for a read are unchanged.

After a failed swap an origin must not simply retry with the word that it found, which may be its successor's. It
first checks the owner word.

## When the registrations are lost

An origin copies the slots that it inherited into each new epoch. But if an origin stalls and its switch crashes, the
successor knows nothing. Caching no key would be exact, and would turn the cache off for good after each power loss.
Keeping the slots in the allocators would cost a Raft commit for each write.

An unacknowledged write may take effect at any later time, so it is enough that no read returns the old value once
any read has returned the new one, or once the write is acknowledged. The successor therefore remembers a digest of
each value that it fills, and invalidates before it returns another. The late writer invalidates before it replies.
Invalidating on every miss would need no digests, but each miss of a hot key would cancel the previous one's fill.

## Reads without the switch

A client and an old origin that are cut off together cannot tell that from a crashed switch, so bypass reads need a
lease. Its length is both the outage that reads survive and the wait of a successor.

| Measure | Gain by itself |
|---|---|
| A lease of 5 s | Covers the 2.2 s until a new epoch serves |
| Renewal at the allocators while the origin is endpoint 0 | Reads survive an epoch that waits for memory, however long |
| A running or closing origin releases the lease | A planned replacement waits up to 0.3 s instead of 5.6 s |
| A successor at the holder's address does not wait | A restart in place waits for nothing |

The costs: four capsules a second for each origin, and reads fail when the switch and the allocator quorum are both
gone for over 5 s.

The slots also limit an origin to 61 writes for each round trip. Between machines with round trips of 4 to 8 ms, writes
queued from about 15,000 a second. A control table that grows with the cache would raise that, and is not built.
