# Executing capsules in groups

## Problem

4 M capsules/s in an open loop needs a switch that can do about 6 M/s, or 165 ns a capsule with the
socket. The [scalar interpreter](interpreter.md) alone took 157 ns in `peak.toml` and about 250 ns in the main
job. Its profile was flat: dispatch, mispredicted branches and cache misses, one capsule after another.

"Shared" figures are from a 32-vCPU EPYC VM at a load average of 15 to 45, on reserved vCPUs whose
hyperthread siblings were not reserved. The same binary varied by a factor of 2 there, and once of 3, so
they show only large differences. Instruction counts are from callgrind and exact, for the AVX2 code.

## Roofline

| Limit, from microbenchmarks (shared) | |
|---|---|
| Independent additions | 11 per ns at 2.8 GHz |
| Dependent load from DRAM | 200 to 300 ns |
| Independent random prefetch, 32 MB and 512 MB | 4.9 and 7.3 ns a line |

A mixed capsule touches about 4.5 cache lines, which is 22 to 33 ns. Parsing, authenticating, 4 to 5 checked
accesses and the reply were estimated at 420 instructions, about 40 ns. A batch of the main job causes 2.91
sends (94,180 `sendmmsg` calls traced: one reply and a forward to each of two endpoint sockets). They have
different destinations, so only holding answers back for a later batch could merge them.

## Design

Up to 32 consecutive capsules with the same program share one dispatch of each instruction. An earlier
[SIMD interpreter](interpreter.md#schedules) had lost, and had given wrong answers. The differences:

| Then | Now |
|---|---|
| A vector held one tenant's capsules, about 4 | Each lane has its own bounds, so a group spans tenants |
| Gathers | A scalar loop over the lanes for memory, vectors only for arithmetic and jumps |
| Instructions ran in program order, so branches overtook each other | Accesses run in array order. A lane waits for an older one at another instruction that has the same row, or whose row is not known yet |

The rule is complete because every path accesses arrays in ascending order. The model test runs random
three-branch programs on conflicting rows. Removing the row comparison, the wait for unknown rows, or the
merge in the analysis of unwritten registers each made it fail, within 1, 22 and 1 cases.

## Result

`socket_bench --window 8`, saturated, in M capsules/s for each core. Three alternating runs, shared, at a load
average above 80. "Before" also lacks the other changes to the packet thread of that time.

| | Before | After |
|---|---|---|
| Mixed | 3.4 to 3.5 | 3.6 to 4.0 |
| One cache | 3.3 to 4.7 | 4.3 to 4.9 |
| memcached, 400 keys a request | | 0.91 to 1.03 |

User time of the packet thread in ns per capsule, from `perf`, in three or four alternating runs (shared):

| | Scalar | Groups |
|---|---|---|
| `peak.toml` at 4 M/s | 175 to 205 | 139 to 154 |
| The main job, cut to 9 switches on 3 cores | 235 to 262 | 135 to 287, in a noisier series |

`pipeline_bench`, warm and mixed, with all four at once on one core: 99 ns scalar, 79 with AVX-512, 80 with AVX2
and **119 with neither**.

The aim was to halve the cost, and the gain is about a fifth. A capsule still takes over 700 instructions,
against the estimate of 420. In `peak.toml` the kernel adds 105 to 130 ns, so one core is saturated near 4 M/s.

## Each step

User time of the packet thread in ns per capsule, from `perf` (shared). "Main job" is `tollgate.toml` cut to
9 switches on 3 cores. One run each, beside the scalar interpreter.

| Step | Main job | `peak.toml` | Instructions, mixed batch |
|---|---|---|---|
| Groups of 32, 4 in flight | 261 against 264 | 160 against 205 | About 920 |
| Groups of 8, 8 in flight | 241 against 264 | 161 against 205 | |
| 32 lanes, with a copy of the code for up to 8; memory instructions as functions of their own; first accesses prefetched | | | 832 |
| One comparison to find an outbox buffer; `row` without `std::bit_floor`; the datagram prefetched | 192 against 252 | 124 against 157 | 796 |

The first version was no faster, for two reasons that only the disassembly showed. GCC had deleted the
prefetch loop, because a lambda that only prefetches counts as having no effect. It had also left the
comparisons scalar. The figures above are after both fixes. The second surprise was the main job's 17
programs in a batch of 64, from five cache value widths. Most of its groups have 1 to 4 capsules, which is
why there is narrow code.

Three later changes have no gain that the shared machine could show in the main job. They stay for their
instruction counts or their `pipeline_bench` figures:

| Change | Evidence |
|---|---|
| Admit a run of like capsules in one loop | About 100 instructions and the copy of the arguments for each, against 184 |
| Skip the scheduler when no other capsule of the group runs | Not measured alone. The main job took 199 to 225 ns with it, against 235 to 262 for the scalar interpreter |
| Prefetch the rows of several groups back to back | Cold 190 to 149 ns, one cold cache 113 to 88, many cold programs 399 to 387. The main job, 4 runs each: 225 to 406 before and 135 to 287 after. `peak.toml`: 142 to 151 and 139 to 154 |

Spreading prefetches between other work was the plan, until a microbenchmark showed the opposite. Beside
12.5 ns of arithmetic for each, a prefetch from 512 MB added 45 ns when issued alone, 39 ns in bursts of 4
and 8 ns in bursts of 16. The likely cause is that a prefetch cannot retire before its page walk ends.

## What did not help

| Attempt (shared) | Result |
|---|---|
| 16 groups in flight, with the burst prefetch | Main job 228 to 282 ns, against 199 to 225 for 8 reused groups. More frames are probably more cold lines |
| Non-temporal prefetch | 247 against 230 and 257 ns, within the noise |
| Prefetching the send buffer | `peak.toml` 148 to 188 against 121 to 154 ns |
| The whole heap on huge pages | 218 to 278 against 228 to 282 ns |
| Running several builds on the switches of one fleet, to cancel the noise | Identical code differed by 50%, more than in alternating runs |

The wire format was unchanged. Copies of a batch cost the switch about 25 ns a capsule, and one target record
for each allocation would save roughly a quarter of the request bytes. [Short capsules](send-scheduling.md#short-capsules) came later.

## What it costs

- A group has a fixed cost. With programs in random order, so that most groups hold 1 or 2 capsules, the
  cold pipeline takes 421 ns against 229. With 15 programs in a batch it is level: 131 against 116 warm, 334
  against 332 cold (shared).
- Conflicts serialize a group. A program of 20 updates takes about 80 ns a capsule, and 790 ns when its capsules
  alternate between two branches on one row. That was 1,125 ns until the search for conflicts stopped early.
- The interpreter is compiled six times: two widths for three instruction sets.

The scalar interpreter is in `bench/dataplane/scalar_interpreter.cc`, and `pipeline_bench` runs its schedules.

## Several open groups

A later round, with the [method](send-scheduling.md#method) of switching variants inside one run. Times are for
execution. `pipeline_bench` figures are from builds that ran at once on one core; its cold cases vary by 20% even so.

| Change | Before | After |
|---|---|---|
| A capsule joins any open group of its program, unless its allocation is in a younger one. Cold, not grouped | 414 | 228 |
| Without a vector extension, loop over the active lanes only. SSE2 has no 64-bit comparison. Warm, with the other changes, which gain a tenth | 109, 133 | 72, 85 |
| Prefetch both ends and the middle of each aligned run, without a list of addresses. Warm | 139 | 128 |
| The same code with and without the list: cache; `peak.toml`; main job | 145; 133; 233 | 129; 116; 231 |
| Prefetch a group's rows before the previous group runs: cache; `peak.toml`; main job | 92; 92; 199 | 84; 90; 198 |
| 4 groups in flight instead of 8, main job | 231 | 218 |

The overlap needs a second frame, which cost a fifth in the cold cases, so batches under 12 datagrams do without.
The validation cache became two-way, because collisions among the main job's 17 programs put the validator at 0.6%
of the profile. That and a branch around the rate limiter's refill had no gain that could be measured alone.

| Did not help in the main job | Without | With |
|---|---|---|
| The scalar loops for groups of up to 2, 8 or 32 | 180 | 186, 196, 210 |
| AVX2 instead of AVX-512 | 180 | 198 |
| Prefetching the frame when a group opens | 180 | 181 |

With more than 4 programs in random order, groups are still small.
