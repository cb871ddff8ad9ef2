# The client's data channel

## Problem

The load generator must drive the whole fleet through the public library: more than a million capsules
a second on each thread, and in another workload 4,096 sockets at one capsule per datagram. The first
rules out locks, allocation and callbacks for each capsule. The second rules out buffers for each
socket. Every capsule must still complete exactly once, and say truthfully whether it executed.

The slots, timers and batches were later [redesigned](client-working-set.md), and so were the
[resends](client-backlog.md).

## Choices

These were decided by reasoning. Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| When to encode | At `Submit`, into a 64 KiB buffer for each switch; or at the send | At the send, into buffers of the thread. The request has to be kept for resends anyway. 4,096 channels and 48 switches would otherwise reserve 12 GiB |
| Completions | A `std::function` for each capsule; or a span from `Poll` | The span, with a 64-bit tag |
| Timeouts | A heap; a timer wheel; a FIFO list for each duration | Lists. There are only 14 durations, and each operation is O(1) with no tick |
| Reading a handle | A mutex; a copy in each channel; a sequence lock | The sequence lock. Readers write no shared line, and a channel holds nothing for each allocation |
| Keeping the handle alive | A `shared_ptr` copy for each capsule; or routes that are reused but never freed | The latter. The copy is two atomic writes to a line that threads share |

## A duplicated refusal can execute a capsule twice

Resending after "busy" looks safe. But if the network duplicates the "busy" answer, the second copy
arrives after the resend and triggers a third send, and both resends execute. So the request ID holds an
attempt number, and a refusal counts only for the latest attempt. A success counts for any attempt:
otherwise an idempotent capsule would never complete once the round trip exceeded the retry interval.
`OutcomesAreTruthfulUnderLossDuplicationAndReordering` checks execution counts against outcomes.

## Measurements

`build/bin/channel_benchmark`: 700 allocations, four 250-byte programs in random order, three argument
and three result words. The time covers submit, send, receive and completion in the client's thread,
with the kernel's loopback delivery, and excludes the server. The 32-vCPU EPYC VM was shared with builds
(load 7 to 8), and results had two modes about 60 ns apart.

First version, one run:

| Capsules per send | 1 | 8 | 32 | 64 | 256 |
|---|---|---|---|---|---|
| ns per capsule | 5,799 | 674 | 245 | 178 | 154 |
| Request bytes per capsule | 318 | 200 | 117 | 102 | 90 |

4,096 channels at batch 1 took 8.9 µs per capsule, with one `Poll` for each. An idle channel held 639
bytes of heap. At batch 64, `perf` put 41% of the whole benchmark in the kernel.

**Grouping by program.** A datagram carries each program that its capsules use, so four interleaved
programs fill most of it. Ordering each batch by program cut the request from 188 to 102 bytes per
capsule, and the time from 246 to 178 ns. The price is that capsules of one batch are reordered, which
UDP and resends permit anyway. The benchmark's `program_objects:1024` case is the ungrouped variant.

Three changes from the profile followed. Each figure is the fastest of 56 short runs at batch 64,
interleaved across the builds:

| Change | ns per capsule |
|---|---|
| Before | 166 |
| Load the route field by field, because `perf` showed store-forwarding stalls on its copy | 165 |
| Find the program's group with conditional moves instead of a loop that exits early | 149 |
| Fill completions in place, and use a flat map of batches | 148 |

Only the mispredicted branch mattered. The stall was a wrong guess: after the change the samples moved
to the first load of the route, which is a cache miss.

## One choice between a short and a full record

The channel and `SendBuffer::AppendCapsule` share the inline `SendBuffer::AppendRequest`. Medians of 24 interleaved runs of
`channel_benchmark` on one core, in ns per capsule. Single runs were up to a third faster.

| Batch, program objects, allocations | A copy in the channel | Shared |
|---|---|---|
| 64, 4, 700 | 183 | 184 |
| 64, 1,024, 700 | 258 | 253 |
| 256, 4, 700 | 116 | 116 |
| 256, 4, 1 | 102 | 101 |
