# One origin generation in the allocation's record

The switch's record of a cache's origin ends with its epoch, so origins also left traces at the allocators: a takeover raised
`metadata_version` by 2, and an origin subtracted the updates that it took for its own or a tenant's. A successor skipped the wait for
a lease if a 16-bit hash of the host matched. Each inference had a wrong case: B358, B382, and by reading U3, in which two hosts
with one floating address have the same hash, 1 in 65,535. U3 was not reproduced. 4acd51a was the last commit with these.

Now `Serve` raises `origin_generation` by compare-and-set, before it claims the switch. A read of the record renews a lease only if it
shows the origin's generation, and rows are valid only under it. The record also has the origin's boot ID, network namespace and
address in full, so a restart in place still waits for nothing. `cache_ownership_state.h` has the states of an origin.

| Choice of the number | Verdict |
|---|---|
| A counter, which a recovery raises to the time | Rows need generations that are a day of microseconds apart and below 2^60, so the switch would need a second number |
| A step of 2^40 and a random addend | Reuse after a restore is only improbable |
| The next step above both the record and the switch's owner word, plus the epoch | Chosen. The owner word rises within an epoch, and no epoch repeats. It also exceeds the words of release 0.2 |

A recovery marks the generation as unknown, because the restored one may name a replaced origin. An origin whose lease lasts until it
owns the new epoch records itself again. Any other must call `Serve` (B382).

**Cost.** Every `Serve` needs a `Client` and the allocators. It makes one update instead of up to two.
