# The cost of a switch's turn

## Problem

With tenants that share nothing, six switches on a core reached 0.66 M capsules/s at a p99 of 0.7 ms. A datagram holds
about one capsule, which cost 0.6 us against 0.225 in batches, and p99 was four times p50.

Switches on one core take turns. If a turn costs `F` and a capsule `v`, a cycle of `n` switches at the rate `r` takes
`nF / (1 - rv)`, and a capsule waits for up to one cycle. So `v` sets the rate, and `F` and the order of turns the latency.

## Method

All figures are from six reserved vCPUs of a busy 32-vCPU machine: one for the switches and five for the tenants. The same
binary cost 540 to 850 ns for each capsule depending on the minute. So up to six builds ran as complete clusters with the
same seed, and took the cores in turn for 67 ms each. A preloaded library stopped each cluster's clock outside its
turns, and padded every turn of a switch to a fixed time, so that all had equal batches. Equal builds then agreed within
1%. **Compare within a row only.** Costs are ns for each capsule without the context switch, with 6 switches at 150,000
capsules/s each and about 49 capsules in a turn.

`perf` samples on a timer here, which locked in phase with turns of a fixed length. It put 230 ns in the ring receive where
cycle counts showed 110. A random length cured that.

| Limit (microbenchmarks, 2.5 GHz, busy hyperthread sibling) | |
|---|---|
| Mispredicted branch; atomic exchange | 12 ns; 8 ns |
| Instructions in a cycle, at most | 4.4 |
| A line from another core, 288 at once: read, write | 5 ns, 10 ns |
| Dependent load with a TLB miss | 70 to 340 ns. Huge pages shorten the walk, but do not extend the TLB's reach |

## Equal turns

A trace of every turn showed the tail's cause. After a long turn, a switch waited while the others took up to 20, and then
had a longer one. A yield seems to forfeit the time slice only while the thread is not ahead of the others' mean. With a
slice well above a turn it never is, and the kernel rotates strictly.

| Time slice, at 1.2 M/s | 200 us | **500 us** | 1 ms | 3 ms |
|---|---|---|---|---|
| Turns of the six switches in 2 s, fewest and most | 12,873, 12,973 | 12,503, 12,504 | 12,698, 12,699 | 13,072, 13,073 |
| p50 and p99, us | 116, 753 | 117, 378 | 118, 375 | 115, 345 |

The price is that a thread which does not yield [delays a polling switch](bystanders.md#options-for-sharing-a-core) by
0.6 ms instead of 0.3.

## The cost of a capsule

| Change | Before, after | Kept |
|---|---|---|
| Capsules with few like them run alone, in a one-lane instance of the interpreter with threaded dispatch | 543, 440 | Yes |
| Their rows are prefetched 8, 16 or 32 capsules at a time | 448, 440, 446 | 16 |
| Prefetch before a batch: the replay windows; the match table; the remembered programs | 599; 601; 596 without each, 586 with all | Yes |
| Prefetch the lone capsules' frames | 629, 623 | No |
| Start each outbox buffer in 320 bytes beside the others, instead of on a page of its own; prefetch those | 700, 701; 699 | No |
| Sort the frames by size, which is nearly by program | 699, 726 | No |
| Prefetch the rings' control lines for writing; the receive buffer; the links; the scheduler's accounts | 648, 640; 648; 641; 647 | No |
| Prefetch a frame without a branch on its size | 618, 620 | No |
| The heap on huge pages; jemalloc | 842, 819; 598, 603 | No |
| A group needs 1, 2, 4, 8 or 100 like capsules. One switch at 2.5 M/s, p50 in us | 565, 464, 426, 412, 427 | 6 |
| A window without gaps skips its 1 KiB of recent numbers; 512 bytes cache the match table's 64 KiB of slots; endpoints lie in the match entry. Together, with the prefetches above and `memcpy` for `rep movsq` | 642, 618 | Yes |
| Store an answer from registers. A copy of the record waited for its narrow stores | 601, 589 | Yes |
| Prefetch each output frame about 10 frames ahead, not all at the start | 717, 703; 589, 582 | Yes |
| Prefetch the next lines of an outbox buffer | 522, 514 | Yes |
| No `rep stosq` for a forward, a handle in one register, and room for 320 bytes in a ring's next frame | 519, 522. Merged UDP in overload: 2.79, 3.05 M/s with a prefetch of stored answers | Yes |
| Prefetch no row; only its first four words | 691, 790; 707 | No |
| Prefetch a reply's ring at ingress | 691, 697 | No |
| A datagram takes over its window's oldest entry, without the free list | 691, 662; 720, 717; 586, 589 | No |
| A direct-mapped cache of the scheduler's accounts. Without any scheduler: 524, 504 | 523, 522 | No |
| More words in the hash of a program | 524, 512; 589, 599 | No |
| Read the socket in every eighth turn | 598, 583 | No: UDP tenants would wait |
| Equal code addresses in all switches, by `-no-pie` or `setarch -R` | 665, 655; 842, 780; 598, 581 | No: 2 to 7% is not worth losing ASLR in the process that parses every tenant's input |

The wrong guess was that sharing the core makes a capsule expensive. One switch alone, with the same batches, cost as much:
801 ns, against 752, 797, 884 and 973 for 2, 4, 6 and 8 switches in separate runs.

What is left, from cycle counts in a run at 475 ns:

| Socket | Poll the rings | Copy and schedule | Prefetch state | Parse, admit, ingress | Prefetch rows | Stages and egress | Send | Rest |
|---|---|---|---|---|---|---|---|---|
| 20 | 17 | 71 | 13 | 122 | 39 | 118 | 65 | 10 |

A context switch adds 2.5 us to each turn, or 3.0 with 8 processes, whatever the time slice. One page for both directions of
a link was not built: the prefetches that walk those pages take under 25 ns in all. Link setup stalls a turn for 120 us,
0.1% of the time under churn.

## Cores of unequal speed

The same run had a p50 of 95 or 306 us, depending on what shared its physical core. Cores with equal capsule rates thus
differ in load by up to a factor of 2, for seconds. The launcher now estimates each core's utilization from the wait for a
turn in `/proc/PID/schedstat`, by the formula above, and moves switches off a slow core.

| | By capsule rates | **By waits** |
|---|---|---|
| 12 switches at 0.66 M/s on two cores. A real-time process takes about 60% of one. p99 of the time in a switch, ms | 268, 201 | 0.66, 0.79 |
| The whole idle machine, 48 switches at 8.2 M/s on six cores: p50, us | 442, 443, 548 | 364, 360, 843 |

The whole machine shows no clear gain: there the tenants' cores were 85 to 90% busy, and p99 was over 6 ms either way. At
6.2 M/s, which is 1.04 M/s for each core, one run had a p50 of 0.12 ms and a p99 of 0.51 ms.

## Unread datagrams

A switch near its limit keeps up only because capsules start to share datagrams, and they do so once a channel has a
number of them unread. So that number sets the queue. p50 and p99 in us:

| Unread datagrams | 4 | **2** | 1 |
|---|---|---|---|
| One switch at 3.2 M/s | 717, 1,847 | 520, 1,312 | 312, 947 |
| Six switches at 1.56 M/s | 2,416, 11,330 | 1,069, 8,388 | 862, 6,523 |
| Six switches at 1.14 M/s | 152, 1,318 | 159, 1,188 | 204, 1,117 |

With 1, a second capsule waits for another cycle at any load. Its effect on tenants that sleep was not measured.

## Merged UDP in overload

`peak.toml` [falls to about half its rate](udp-overload.md#collapse-at-the-limit) once a queue forms, and stays there.
Counters showed 3.9 M capsules/s with 700 chunks of stored answers before a stall, and 2.1 M/s with 200,000 after it, a fifth
of the datagrams being copies. Verified M/s with 3.3 to 4.6 offered; the runs are chaotic, so differences under 10% mean little:

| Change | Before, after | Kept |
|---|---|---|
| A lone request waits behind its tenant's queued batches. Its answer had made the client retransmit them all | 2.47, 2.42. The queue's p99 fell from 201 to 101 ms | Yes |
| Drop a copy that was queued behind its original | 2.23, 3.05. After the row above no copy is | No |
| A slice executes its queue in place, with prefetches | 2.55, 3.05 | Yes |
| Later chunks of an answer come from a bitmap, lowest first, and so stay contiguous | 2.02, 2.27; 2.57, 2.77 | Yes |
| Slices send every 500 us instead of 150 | 2.39, 2.37 | No |
| A client halves its window down to 33 at 2 ms of queue | 2.34, 2.40. The queue's p99 fell from 101 to 10 ms | No: paths between machines vary by more |
| As a diagnosis: no stored answers; no scheduler; neither | 2.39, 3.23; 2.69; 3.94 | |

**The collapse remains.** Commit 04797b1, which has neither, held 4 M/s at a p99 of 0.94 ms on the idle machine, where this
version collapsed at 3 M/s in three of three runs. Selective
acknowledgements would remove the larger part.
