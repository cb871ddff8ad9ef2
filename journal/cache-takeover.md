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

## More writes than slots

With a slot for each write, an origin applied 61 writes for each round trip. Between machines, 4 to 8 ms apart, writes
queued from about 15,000 a second, and their p99 was 470 to 930 ms.

| Option | Verdict |
|---|---|
| A larger control table | Moves the limit, costs every cache memory, and a takeover swaps each word twice |
| A bitmap of key groups in each slot | A bit that is cleared races with a write that found it set, so it needs two banks |
| The last free slot registers every key | Chosen |

All users of that slot send the same compare-and-swap, which succeeds if it finds the old or the new word. A successor
changes the word as it changes any other, so each write is still fenced by its own capsule. The slot is reused only after
its last user has finished. No program and nothing in a read changes. A write that finds the channel congested now waits
for the origin's next completion instead of aborting.

Open-loop writes for 3 s through the tests' simulated switch, with 2.5 ms on each of a write's four hops and a timeout of
1 s. Latencies omit the first second. One run on a busy machine:

| Writes/s | A slot for each write: succeeded | p50, p99 in ms | Shared slot: succeeded | p50, p99 in ms |
|---|---|---|---|---|
| 5,000 | 100% | 11, 17 | 100% | 11, 15 |
| 15,000 | 39% | 848, 995 | 100% | 12, 29 |
| 30,000 | 9% | | 100% | 18, 96 |
| 100,000 | 3% | | 100% | 14, 36 |

## Registrations that never end

A killed origin clears no slot, and the default store cannot fence. So its last keys, usually the hottest, stayed uncached
for good, and the shared slot would have extended that to all keys. Each inherited slot was also polled four times a
second, up to 428 capsules a second of the tenant's rate limit.

The digests are exact without any registration, so a successor now waits only 5.6 s, then fills those keys with digests,
and polls one slot at a time. The wait remains because a write that lands within it is visible at once, while a later one
shows only when the row is replaced.

Digests had a cost too: a key without one needed an invalidation and a second store read, which doubled the store's load
for cold keys. The origin now knows which keys it has never filled, from a hash map that overflows into a Bloom filter, and
answers those at once.

A store write that returns a timeout can land later too, which the interface forbade and no database client can promise. Its
key now gets digests as well. That knowledge does not pass to a successor.
