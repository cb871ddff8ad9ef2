# Cache coherence and row layout

## Leases instead of versions

A fill can arrive after the invalidation of a later write. Comparing versions in the row does not stop it,
because an eviction, a shrink or a new epoch forgets the version. A lease that the switch draws survives
nothing, which is the safe direction: a fill needs the exact nonce that its miss saw.

The origin then needs no state about what the switch holds, only the set of keys with a write in progress.
A lease that is drawn between a write's invalidation and its store update is the one case that the switch
cannot see, and that set covers it.

## One array fewer

The first layout was [hash, key, key, state, 16 value words]: 20 arrays, one in every stage, with no room
for an array to span two. With an invertible hash of the first eight key bytes, the hash word is those
bytes. The key's length does not fit beside them, so it is in the state word, and a hit subtracts it.
That saves one access for every read, and a row of an 8-byte key has no key array at all.

## Duplicates of a write

`put 1`, `put 2`, then a duplicate of `put 1` is not linearizable. The origin first kept a window of sequence
numbers, 520 bytes for each of 16,384 writers, and forgot them at a restart. It went when switches and endpoints
began to deliver every capsule at most once, which also took a write from six argument words to one.

## A new origin

Three faults gave stale reads. After a restart with an empty store the switch kept serving the old values. A
duplicate of a write that crossed a restart was applied twice. And with two live origins over one store, the new one
filled a value that the old one was about to replace, since the set of keys being written is private.

| Way to discard the old rows | Cost |
|---|---|
| Clear the allocation | Needs a `Client` and an allocator quorum, and fences nobody |
| Sweep the rows with capsules | Nothing for reads, but up to 436,000 capsules under the tenant's rate limit, again after each concurrent resize |
| Mix a generation into the key hash | Keys are no longer compared exactly |
| Add a generation to the clock (chosen) | One array of one word, and two instructions in a read |

Expiry needs `state >= time` anyway. With the generation added to both sides, raising it by 12.7 days expires every
row, and the same comparison serves both. The word also travels in each forward, which is all that an origin needs
to refuse the writes of its predecessor and to learn of its successor.

A hit executes 11 instructions instead of 8. Its code and arguments are still 13 words, because three were removed: a
key that fills its row needs no tag argument, the time serves as the bound of the comparison, and an unwritten
register is the constant 0. An admitted read has 16 words instead of 15. In the pipeline, with one capsule in each
datagram and warm CPU caches, a hit takes 124 ns instead of 122 in batches of 32, and 279 ns instead of 264 alone
(two alternating runs on a busy machine).

The switch cannot stop a store write whose invalidation it has already acknowledged.
[cache-takeover.md](cache-takeover.md) deals with that.

Ownership could also follow endpoint 0, so that a standby needs no second `Serve`. But the switch serves hits without
consulting the endpoint, so the old store's values would outlive the change. The last `Serve` wins instead.

## Long keys and wide values

A capsule reads one word in each of 20 stages, so a row holds at most 128 bytes. In Twitter's published cache
statistics no cluster's mean key and value fit 16 and 108 bytes, and values up to 128, 512 and 1,024 bytes cover 47,
81 and 89% of the requests.

A long key is compared by its BLAKE2b-128 digest. SipHash is faster but needs a secret that all clients share, and
the only one, the token, rotates. A collision of the salted BLAKE2b takes 2^64 work for each allocation and control
of both keys.

A wide value is a head and up to eight chunks, whose keys contain a fill ID. Chunks never change, so they need no
lease and no invalidation. A counter is the obvious ID and does not work: concurrent misses share a lease, the first
fill wins the head, and each later one replaces its chunks, so the hottest keys would never be whole. The ID is
a digest of the lease and the value. Chunks take adjacent rows. Two items of 9 rows then collide in 17 of
all placements, where independent hashes give 81.

`cache-size-study` (bench/service_policies) reads 100,000 Zipf 0.99 keys of 20 to 250 bytes, with those value sizes,
through a real switch, and checks every value. The share of reads that the origin is spared, in three intervals of
300,000 reads from a cold start:

| Words | `repeat_window` | Seed | First | Second | Third | Third, with values over 1,024 bytes as misses | Capsules for a read |
|---|---|---|---|---|---|---|---|
| 1,245,185 | 4,096 | 1 | 0.668 | 0.726 | 0.742 | 0.662 | 1.97 |
| 1,245,185 | 4,096 | 2 | 0.674 | 0.731 | 0.746 | 0.677 | 2.43 |
| 1,245,185 | 4,096 | 3 | 0.664 | 0.723 | 0.737 | 0.637 | 1.99 |
| 1,245,185 | 16,384 | 1 | 0.697 | 0.754 | 0.765 | 0.683 | 2.01 |
| 1,245,185 | 65,536 | 1 | 0.705 | 0.759 | 0.765 | 0.684 | 2.03 |
| 1,245,185 | Default | 1 | 0.695 | 0.751 | 0.761 | 0.679 | 2.01 |
| 1,245,185 | Default | 2 | 0.696 | 0.752 | 0.764 | 0.693 | 2.47 |
| 1,245,185 | Default | 3 | 0.690 | 0.749 | 0.758 | 0.654 | 2.05 |
| 622,593 | Default | 1 | 0.666 | 0.707 | 0.714 | 0.637 | 1.96 |
| 622,593 | 4,096 | 1 | 0.656 | 0.702 | 0.714 | 0.637 | 1.94 |
| 622,593 | 16,384 | 1 | 0.670 | 0.708 | 0.712 | 0.636 | 1.96 |
| 262,144 | 4,096 | 1 | 0.596 | 0.622 | 0.627 | 0.560 | 1.84 |

Half a switch spares the origin over 70% of the cache's reads. A window above 4,096 helps only large caches, so
the default is now one byte for each 64 words, and at least 4,096. Wide shapes have since changed to
[admission by the origin](cache-admission.md#wide-values-admission-by-the-origin).

## Reads without the switch

After a crash, tenants got no answer for 2.1 s although their origins were up. The store changes only while the key's
row is invalid, so a read of the store is linearizable at any time, and a read may skip the switch for any reason.
A write may not: `lost` can arrive while a partitioned switch still holds its lease. The origin's rule needed no
change, since only the current epoch acknowledges an invalidation, and it starts after the old one is fenced.

With 20 caches on 4 switches at 40,000 operations/s, on a busy machine (load average 60 to 85 on 32 cores, one run
each), the longest gap of reads was 149 ms after a kill and 112 ms in a partition, and that of writes 2.2 and 1.6 s.
No answer was wrong.

## The memcached front end does not wait for the switch

`CacheOrigin` must refuse writes while the switch is unreachable, since other clients might still read from
it. The front end is the only reader of its cache, so it can discard an item on its side: items carry a
generation, and a failed invalidation raises it. The first version had one generation, so a single throttled
invalidation would have emptied the cache. There are now 16,384.

That is also why several front ends cannot share a cache. Secondary front ends that only read and send
their writes to a primary would be coherent, but would make writes wait for a crashed switch again.

## Do the tests detect a missing safeguard?

Each was removed in turn:

| Safeguard | Detected by |
|---|---|
| No fill during a write | The linearizability test with network faults |
| The fill's lease check | The same |
| The duplicate filter | The same |
| The balancer's comparison of row counts | The expiry model during growth |
| The restart of a removal scan | The removal during a shrink |
| The front end's generation after a failed invalidation | At first nothing: a paused switch executes the queued invalidations when it resumes. A test that drops them was added, and detects it |
| The front end's "no fill during a write" | The coherence test on a cluster |
