# Making the interpreter fast

This is the scalar interpreter, which [groups](capsule-groups.md) have since replaced. The memory layout stays.

Target: 4 M capsules/s per core at 64 per send, which is 250 ns each with the socket. A bare echo server
takes 130 to 150 ns of that, or less when replies are merged, so the pipeline has about 150 ns.

`pipeline_bench` draws new Zipf 0.99 requests for 15 tenants (caches, balancers, sketches) and checks
every answer. "Warm" is one switch on a core. "Cold" is 48 switches taking turns on it. Figures are ns per
capsule at the 10th percentile of short rounds. "Idle VM" ran nothing else, though its host had other
tenants and its CPU generation varied between runs. "Shared VM" had a load average of 15 to 70; there the
variants ran at the same time on one core, so compare within a row only.

The machine's limits, from a microbenchmark on the shared VM: 2.8 GHz, about 14 ns for a mispredicted
indirect branch, 287 ns for a dependent load from 512 MB with huge pages (356 ns without), and 4.5 ns for
each independent prefetch (7.3 ns without huge pages). The first estimate, 60 ns for the interpreter,
ignored the last figure: 20 prefetches for one cache row are already 90 ns.

## Schedules

Interpreter only, with the final memory layout. Idle VM, median of 3:

| Schedule | Warm | Cold | Cold, not grouped by program | Cold, one cache | Cold, unaligned blocks |
|---|---|---|---|---|---|
| Packet-major | 117 | 267 | 262 | 171 | 256 |
| Stage-major, with prefetch | 210 | 255 | 322 | 241 | 425 |
| **Interleaved with prefetch**, 16 in flight | 84 | 108 | 118 | 96 | 192 |

Stage-major suspends and resumes a capsule up to 20 times. The SIMD interpreter (AVX-512, 8 capsules of
one tenant per vector) ran on the shared VM, against the interleaved one:

| | Warm | Cold | Cold, one cache |
|---|---|---|---|
| SIMD | 154 | 173 | 140 |
| Interleaved | 105 | 112 | 133 |

A batch of 64 holds about 4 capsules per tenant, so half the lanes are empty, and updates must still run
lane by lane. Its first version also **gave wrong answers**: two packets of one new flow took different
branches, and the second read the backend before the first had written it. Lanes on different branches
reach an array out of arrival order, and a general fix needs conflict detection on every access. All the
losers are in `bench/dataplane`.

## Each change's own gain

Whole pipeline, from request datagrams to checked answers. Shared VM, medians, before and after:

| Change | Warm | Cold | Kept |
|---|---|---|---|
| Remember validation verdicts by program bytes | 160, 151 | Within noise; 693, 642 when not grouped | Yes |
| Copy words inline (GCC emitted `rep movsq`) | 151, 139 | Within noise; 642, 555 when not grouped | Yes |
| Size the in-flight ring to the window | 173, 171 | 480, 463 | Yes |
| Flatten the bounds into the match entry | 171, 166 | 463, 474; one cache 366, 360 | Yes |
| Prefetch a value only after its key has matched | 166, 177 | 474, 486; one cache 360, 393 | **No** |
| Interleave the stages in memory (below) | 236, 212 | See below | Yes |
| Prefetch the block map entry, then the words | 158, 157 | 419, 400; one cache 285, 262 | Yes |
| Prefetch a small match table per batch | 195, 196 | 254, 250 and 315, 287 in two runs | Yes |
| 16 capsules in flight instead of 8 | | 176, 181 and 218, 226 | **No** |

Prefetching the value late should have spared each cache miss 16 of its 20 lines. The extra suspension
cost more than that, and the hits, which are the majority, still fetched all 20. A window of 16 looked
better than 8 in runs made minutes apart and was the default for a while. Side by side, and on the idle
VM (184 against 192), it is not.

## Interleaving the stages

After the first four changes, a third of a switch's time was still in prefetching and loading row words.
With each stage's memory contiguous, a 20-word row is 20 cache lines on 20 pages. Three layouts, with
block indexes aligned across stages in the last two (idle VM, median of 3):

| Layout | Interpreter, warm / cold | Pipeline, warm / cold | M/s per core: mixed / one cache |
|---|---|---|---|
| Stage by stage | 104 / 144 | 157 / 214 | 3.3 / 3.2 |
| Blocks of equal index next to each other: 6 pages, 20 lines | 109 / 145 | 157 / 214 | 3.3 / 3.0 |
| **Words of equal index next to each other: 3 lines** | 80 / 108 | 128 / 173 | 3.8 / 4.0 |

So the cost is in lines, not pages. The first trial of the third layout showed no gain, because it still
issued 20 prefetches for the 3 lines. The block table now stores which arrays to prefetch, and which are
adjacent so that `read` and `write` can copy them in one run.

What it costs:

- Placement must prefer equal block indexes. It does so without changing which stage a block is in, so
  refusals are unchanged. With wide tables filling from the bottom and narrow ones from the top, 88% of
  neighboring blocks stay aligned under churn at about 75% full (`KeepsMostRowsAlignedUnderChurn`).
- With no block aligned the cold pipeline takes 266 ns, against 184 aligned.
- A block is no longer contiguous. For a 492 KiB allocation, in us before and after (shared VM): keyed
  growth 44, 72; relocation 39, 219; zeroing 27, 97; snapshot and clear 46, 267. The longest slice went
  from 15 to 36 us. Jobs now visit all the arrays of the same rows together.
- The control thread's writes for an incoming move can share cache lines with other tenants' words. That
  was not measured.

On the whole 48-switch workload, with polling switches on a noisy host, capsules per switch CPU second
rose from 389,000-419,000 to 425,000-439,000 (3 runs each).

## What was left

The pipeline takes 131 ns warm and 184 ns cold, and a switch reaches 56% of the echo server's rate. The
interpreter is about 84 ns of the warm figure, for 11 to 20 instructions. Mispredicted branches are the
likely remainder, but the VM has no performance counters to show it. At 300,000 capsules/s a switch wakes
for every batch, and the kernel's share is then much larger than the pipeline's.
