# Resizing on the packet thread

A resize rewrites words that capsules are using, and must cost other tenants under 200 us at p99. All
figures are from a 32-vCPU VM that was shared with compilers and other benchmarks.

## Slice size

A job's slice is limited by a count of words read and written, not by a clock, so that a simulation is
repeatable. The packet thread runs slices for 30 us between two batches. `memory_job_benchmark` times
each job on the mean allocation of the main workload (20 arrays of 3,150 rows, 492 KiB), after evicting
it from the core's own caches. Medians of 40, as total time / longest slice, in us:

| Job | 2,048 words | 8,192 | 32,768 | Unsliced |
|---|---|---|---|---|
| Keyed, grow by 1.5 | 53 / 5.0 | 44 / 9.1 | 42 / 23.7 | 62 / 62.5 |
| Keyed, shrink by 1.5 | 105 / 10.7 | 66 / 15.3 | 58 / 44.1 | 55 / 55.1 |
| Sketch, grow | 24 / 2.7 | 22 / 4.1 | 21 / 12.1 | 23 / 23.4 |
| Sketch, shrink | 64 / 6.2 | 61 / 14.7 | 52 / 40.1 | 65 / 64.9 |
| Direct, grow | 1 / 0.9 | 1 / 1.0 | 1 / 1.3 | 1 / 1.1 |
| Relocate every block | 50 / 2.1 | 39 / 2.9 | 40 / 10.8 | 40 / 40.0 |
| Remove and zero | 23 / 1.5 | 27 / 3.9 | 15 / 7.7 | 18 / 17.6 |
| Snapshot and clear | 69 / 2.3 | 46 / 4.4 | 48 / 13.0 | 47 / 47.4 |

Totals varied by a factor of two between runs. The first guess, 16,384 words, gave merge slices of 42
and 49 us, more than a whole round. **8,192** keeps them near 15 us at no measurable cost in total time.

The table predates the interleaving of stages, which made copying and zeroing up to six times slower and
the longest slice 36 us. [interpreter.md](interpreter.md) has those figures.

Timed inside running switches (`bench/memory/moves.toml`, load average 33), the 16,264 slices of a run
took 10 us at p50, 54 us at p99 and 609 us at most. They were 0.24% of the packet threads' wall time.
A resize took 0.36 ms at p50 and 1.3 ms at p99 from the switch's receipt of the placement to its
completion, two thread wake-ups included. The client saw 15 ms at p99 in that run, so the rest is in the
allocator and the store.

The worst bystander's p99 rose by 0.4 to 7 ms in these runs, with the machine at a load average of 10
to 60. That misses the 200 us target. The slices are too short to explain it. Competition for cores with
etcd and the allocator, which also work only during churn, is the likely cause; [bystanders.md](bystanders.md) isolates it.

Tried and dropped: a sketch merge that takes the maximum by value, in case `std::ranges::max` compiled to
a branch. Its time relative to the keyed merge stayed within the noise.

## Relocation needs no dirty tracking

The plan was to pre-copy the blocks that change stage, track writes, and flip the whole block map at once,
because copying block by block seemed to break the rule that array `i` lies before array `i + 1`. That has
the convergence problem of a move, and a pause when it does not converge.

There is always a safe order. First copy the blocks bound for an earlier stage, from the first array to the
last; then the others, from the last array to the first. When a block of array `i` goes earlier, each block
of array `i - 1` is at or before its final stage, and no block of array `i + 1` has moved. The second phase
is the mirror image. So each copy takes effect in its own slice and the allocation never pauses. The cost
is one immutable block table for every 16 copies, built on the control thread.
`RelocationTest` checks the order after every single copy of 200 random relocations.

## When the version changes

Row counts pass through intermediate values, while a reply carries one version. Publishing the new version
first would let a shrinking table answer for rows that the version does not have, and publishing it last
would do the same for a growing one. It is published between the merges and the splits, so a table never
has more rows than the version in the reply gives it. Direct tables change size in that same slice, unless
they shrink while blocks are relocated.

## Do the tests notice?

Seven faults were put into the code one at a time: no zeroing of a block's tail, no zeroing on removal, no
dirty tracking, a keyed split that leaves the old row, a sketch merge by minimum, no sequence check, and a
destination that applies an old chunk again. The last one passed, because the simulated network delayed
duplicates only briefly. It now redelivers packets from much earlier, and all seven fail.

## Large tables

In the main job the largest resizes did 1 ms of work, which took 3 to 5 ms on a core that four switches share. The
benchmark had hidden the cost of zeroing, because its tables were small and full. It now also runs 43,000 rows that
are two thirds occupied, evicted from every cache. Medians of 12 or more runs, 12 at a time, in us:

| Change | Job | Before | After | |
|---|---|---|---|---|
| Zero from the first nonzero word on, instead of testing each word | Remove | 2,463 and 2,914 | 1,526 and 1,234 | Chosen |
| Prefetch the next run of rows | Keyed growth; sketch shrink | 1,641; 1,168 | 1,647; 1,398 | Dropped |
| The first change, and zero rows as they merge instead of in a second pass | Keyed shrink; sketch shrink | 2,514; 2,239 | 2,102; 1,548 | Chosen |

The first change alone gave those two shrinks 7% and 14%.
