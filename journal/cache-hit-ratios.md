# Estimating a cache's hit ratio at other sizes

## Problem

A tenant saw its hit ratio, but not what more memory would gain. A scan and a small cache both raise `unadmitted_reads`, so a
three-line controller in a trial gave a scan a whole switch. The target is an estimate within 3 points, at no cost to a tenant
that does not ask. The origin sees only misses.

## How the origin learns of hits

Only the last was built. The others fail on paper.

| Design | Why not |
|---|---|
| The previous key's hash, which each miss of the default shape already carries | A cache that always hits sends none, and that is the one that could shrink. A scanning client sends all of them. Narrow shapes have none |
| Never fill a fraction of the keys, or fill them with a short lifetime | 3 points need about 2,000 keys, which is most of a small cache |
| Counters in the switch | A hit of the default shape uses all 20 stages |
| A batch of hashes on the caller's channel | `SubmitRead` promises one completion |
| A batch of 128 hashes on a channel of the `Cache`'s own, without a reply | Chosen. Each sample also says whether the client admitted the key |

The origin looks for such a capsule only where it would have counted a malformed one. It remembers the sizes of the values of recent
misses, because a client does not know them when it submits.

## The estimate

A stack distance gives the curve of LRU or LFU. This cache is neither: 3,442 uniform keys in 3,442 rows hit 85%, and
narrow shapes are direct-mapped. So the origin runs a miniature simulation for each size (Waldspurger et al., 2017), with the production
`RowPlanner`. A model has at most 16,384 rows, and one for a larger cache gets a half or a quarter of the keys.

Whether a hot key is among those decides too much of a model's hit ratio. Scaling its misses instead has a standard deviation of
0.8 points for a scan (computed), which would look like a gain. So reads are split by whether they hit in the largest model that gets
every key, and a smaller sample only supplies the hit ratio within each part. A scan is then exactly 0.

## Results

`cache_simulation_test` runs the production programs and origin at each size, in virtual time. Estimated and measured hit ratio in percent,
from a cache of 16,000 rows after 480,000 operations (`CAPSULE_HIT_RATIO_SCALE=20`, one seed):

| Reads | 4,000 rows | 16,000 | 32,000 |
|---|---|---|---|
| Zipf 0.99 | 63.2, 63.3 | 70.4, 70.5 | 73.8, 73.7 |
| 24,000 uniform keys | 11.6, 11.7 | 64.0, 63.8 | 99.3, 99.2 |
| A scan | 0, 0 | 0, 0 | 0, 0 |
| 8,000 uniform keys, and 40% of the reads from a scanning client | 24.6, 24.5 | 59.5, 59.5 | 59.8, 59.6 |
| Zipf 0.8, with 30% writes | 46.5, 46.9 | 61.2, 61.8 | 70.2, 71.7 |
| Zipf 0.9, values of 8 to 1,100 bytes | 51.2, 50.5 | 62.5, 62.2 | 68.4, 68.0 |
| Narrow shape, Zipf 0.99, 10% writes | 57.0, 57.0 | 63.4, 63.4 | 65.3, 65.3 |
| Narrow shape, 16,000 uniform keys | 24.6, 24.6 | 62.2, 62.2 | 77.3, 77.3 |

At a twentieth of that scale the largest error is 1.7 points, also with writes. The model leaves them out, but a write refills a key that only had a lease.

## Cost

With 15 sizes, a sample takes the origin 1.6 us in the default shape and 0.08 us in a narrow one (one run, Zipf 0.99, a busy machine). The limit of
50,000 samples a second keeps that under a tenth of a core. Dropping samples keeps the keys' shares, but hides reuse over short times.

A first version tested for a sampler after each `SubmitRead`, and the services' instructions for each capsule rose from 501 to 512 (one run each). The test of the
key's size and that for shards are now one comparison, which also covers sampling. A miss tests one more pointer. The count is then 496 (one run).

## Not modeled

Expiry and `Invalidate`. The origin learns a key's lifetime only when it fills it, and never sees an invalidation.
