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

`put 1`, `put 2`, then a duplicate of `put 1` is not linearizable. A set of recent request IDs would grow
with the write rate and depend on a time limit. A sliding window of sequence numbers for each writer takes
520 bytes and no clock. Writes are never resent, because a restarted origin has lost the windows.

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
