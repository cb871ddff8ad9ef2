# Placement: block size, switch choice and the one neighbor move

## Problem

An allocator that gives each array one address range refuses requests while much of the memory is
free, and compaction cures that only by moving many neighbors. The target: for arrays up to 1/8 of a
stage, no refusal below 90% full and under 1% at 95%, with at most one neighbor moved.

All numbers come from `placement_benchmark` (method in `docs/placement.md`). They are counts from a
deterministic replay of the production planner. Triples are lognormal / Pareto / bimodal.

## Reproducing the two failures

| | Contiguous | Compacting |
|---|---|---|
| Refused at 60% full, all sizes | 15.7 / 12.8 / 8.9% | 6.1 / 4.5 / 5.0% |
| Refused at 70% | not reached / 26.2 / 15.9% | 9.0 / 6.8 / 5.9% |
| Neighbors moved per request at 80% | not reached | 3.0 / 3.0 / 3.1, at most 43 |

The baselines may pick any stages, reuse their own range and move to another switch. They choose
the emptiest switch and never move a neighbor to another switch; `worst_fit` and `no_neighbor_move`
below show what those two differences are worth. Compaction still refuses large arrays because one
array cannot span stages.

The first trace generator held the tenant count at 700 and scaled sizes to the target utilization.
The contiguous allocator then never reached 69%: raising the target only made requests larger and
more often refused. The generator now holds the size distribution and varies the tenant count. At
targets that an allocator cannot reach, the survivors are biased toward small tenants, so the end of
each curve flatters its allocator.

## Switch choice

| Policy | Refused at 90%, all sizes | Refused at 95%, all sizes | Requests that move the requester at 70% | Words copied per request at 70% |
|---|---|---|---|---|
| Emptiest switch (`worst_fit`) | 2.6 / 2.1 / not reached | 11.5 / 8.8 / not reached | 1% | 2,400 |
| Fullest that fits (`best_fit`) | 0.9 / 0.6 / 1.3% | 6.2 / 4.8 / 4.6% | 15-21% | 16,800 |
| Spread until 1/8 is free, then pack | 1.9 / 1.7 / 5.6% | 6.8 / 5.2 / not reached | 1% | 2,500 |
| **Spread until 1/4 is free, then pack** | 0.9 / 0.7 / 1.9% | 6.6 / 4.7 / 5.3% | 1-2% | 3,400 |

Spreading levels the free memory, so near capacity no switch has a large gap. Packing leaves no room
to grow in place, at any utilization. Switching from one to the other at a quarter gives nearly the
refusal rate of packing and, at the customer's 70%, a fifth of its copying.

## The neighbor move, by itself

Without it (`no_neighbor_move`), refusals of all sizes at 90% rise from 0.9 / 0.7 / 1.9% to
4.7 / 3.3 / 4.0%, and small arrays at 95% from 0.1% to about 2%, which misses the target. It is used
by 2-4% of requests at 90% and by 1% or fewer at 70%.

## Block size

The design started with 256 words, and that met the target until every array was capped at 1/8 stage
(`--max-rows 8192`). Bimodal sizes were then refused 13-16% of the time at 95%. The switch choice was
not the cause: best fit gave the same figure. The cause is rounding: half a block per array is about
3% of an array of a few thousand rows, so 95% in requested words is about 98% in blocks.

| Block words | Small arrays refused at 95%, sizes capped at one stage | Capped at 1/8 stage |
|---|---|---|
| 512 | 95% not reached | not run |
| 256 | 0.71 / 0.46 / 0.74% | 0.83 / 0.50 / 12.8% |
| **128** | 0.05 / 0.07 / 0.00% | 0.01 / 0.00 / 0.05% |
| 64 | 0.07 / 0.00 / 0.00% | 0.00 / 0.00 / 0.00% |

(256, 128 and 64: traces of 40,000 requests, with `kBlockWords` edited.) 64 gains almost nothing and
doubles every block map again, in the ledger and in the switch's cache. With 128, two seeds that
played no part in these choices refused none of 1,985,096 small requests up to 90%, and at most 0.17%
at 95%.

## Fitting arrays into stages

Whether an allocation fits is a greedy scan of 20 counts, so trying every switch is cheap. The layout
on the chosen switch is a dynamic program over (array, last stage) that minimizes relocated blocks and
then the sum of squared free counts. Level stages matter because a 20-array cache is limited by the
fullest stage. A test compares the program with exhaustive search.

A relocation copies into blocks that are free now, never into blocks that the same step vacates. That
lets the switch copy under traffic and flip once. The target is met without the reuse, so it was not
built.

## What is refused at 70% full

Of 62,541 joins and growths at a target of 70%, 217 were refused. Once the search below is complete, each refused
request needs 40% of a switch or more. The peaks are at 60% and 100%: arrays of a whole stage each, which need that many
empty stages. Spreading leaves about 30% of every stage free, so no single departure makes such room.
`aged.toml` on a real cluster, with wide cache rows, refused 0.3 to 0.4% as well.

| Change, by itself | Refusals | Words copied per request | Verdict |
|---|---|---|---|
| None | 54 / 72 / 91 | 3,500 / 2,600 / 3,900 | |
| Seek the neighbor on every switch instead of the 16 emptiest, among 1,024 instead of 64 | 50 / 75 / 92 | 3,700 / 2,700 / 3,900 | Kept, although the total is the same: the old search missed moves that fit, as a planner test shows |
| Also keep the two emptiest switches in reserve | 31 / 56 / 56 | 4,600 / 3,200 / 3,500 | No. Large requests use the reserve up, and it gains little at 85% |
| Also move several neighbors, as a drain does | 0 / 0 / 0 | 6,000 / 5,500 / 7,400 | No. One request then moves up to 29 other allocations, about 10 at the median |

## An oracle for refusals

`RefusalOracleTest` shares no code with the planner. For each refusal it tries every resident, every destination and every
division of the stages. The traces include caches of 20 arrays. Four new seeds, and all three size distributions:

| Target | Joins and growths | Refused | One move would fit | Smallest refused, of a switch | Some switch has the words, in too few stages |
|---|---|---|---|---|---|
| 70% | 251,043 | 1,199 | 0 | 42% | 467 |
| 90% | 250,204 | 2,502 | 0 | 25% | 190 |

With neighbor moves turned off, the oracle finds 40 of 63 refusals avoidable, so it does detect them. It does not try shifting a
neighbor between the stages of its own switch, which can help only if that neighbor fits on no other switch.

The planner was thus complete, but the leader did not always show it the truth. It refused a request because of changes in
progress, in three ways:

- Blocks that a shrink or a deletion was freeing counted as used, and a moving allocation counted twice.
- A neighbor with a change in progress could not be moved, and one with a backlog never.
- A request waited for one held switch, whichever came first, and was then refused if another was held.

Before a refusal the leader now plans again on a copy of the memory in which those changes have ended. If that fits, the request
waits for the change in its way. Otherwise it is refused at once, where it used to wait for an unrelated hold.
