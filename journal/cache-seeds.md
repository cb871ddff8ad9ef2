# Letting the origin choose a key's row

## Problem

With one fixed row for each key, 1,000 keys in 3,442 rows never exceeded 86% hits. The target is 97%, in one pass with one access for each stage.
A hit of the default shape used all 20 stages: the generation, two key words, the state and 16 value words.

## Options

Only the last was built. The others fail on paper.

| Design | Why not |
|---|---|
| Two tables, each with its own stages | Rows of 48 bytes, so most values take two round trips. Two choices without relocation also lose about a third of the squared load: 2.8% here |
| A second row in the same arrays, tried when the first key word differs | An invalidation reaches only one of the two rows. A stale value in the other returns when the first row changes its owner |
| The client remembers which keys are displaced | Each new client misses them, and an invalidation needs two capsules |
| Seeds in the words of the generation, which costs no stage | A takeover would have to rewrite every bucket, and seeds and generations do not fit one word |
| A table of seeds in place of the last value word | Chosen. It is "hash and displace", with the origin choosing |

A capsule reads its bucket's seed and adds it to both key words. Seeds only rise (`fetch_max`, and a shrink takes the maximum), so an abandoned row never matches again.
Two keys are confused only if both words differ by the difference of two seeds. Each step has 48 secret bits, and under equal seeds the comparison is still exact.

The first version took the bucket from the low bits of the hash, like the row. Keys of one bucket then collided under every seed, and hits fell to 82%.

## Results

Hits in reads 20,000 to 40,000, uniform keys, 3,442 rows, in `cache_simulation_test`:

| Keys | Fixed rows | Seeds |
|---|---|---|
| 1,000 | 84.8% | 99.99% |
| 2,000 | 73.0% | 99.4% |
| 3,000 | 64.0% | 91.2% |
| 3,442 | 60.4% | 84.9% |
| 10,000 | 26.8% | 28.7% |

Share of all reads that hit in `cache-size-study` (Zipf 0.99, realistic sizes), seeds 1, 2 and 3. The earlier figures are from [cache-admission.md](cache-admission.md):

| Words | Fixed rows | Seeds | Optimum |
|---|---|---|---|
| 1,245,312 | 0.737, 0.753, 0.708 | 0.762, 0.777, 0.733 | 0.821, 0.835, 0.791 |
| 622,720 | 0.699, 0.711, 0.669 | 0.724, 0.739, 0.695 | 0.768, 0.782, 0.738 |
| 262,144 | 0.640, 0.659, 0.614 | 0.672, 0.686, 0.641 | 0.702, 0.716, 0.673 |

## Cost

- A hit has five more instructions and the same 20 accesses. Its row is not known before the first access, so it is not prefetched. That was not timed.
- A row holds 120 bytes instead of 128, so values of 121 to 128 bytes take two rows and two round trips. A shape with `value_bytes` 128 keeps them in one.
- The origin keeps 64 bytes for each row instead of 32.

Narrow shapes have no planner, so they keep their programs, as do existing caches and the memcached front end. The main benchmark uses narrow shapes.
