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
| The heap on huge pages | 842, 819 | No |

The wrong guess was that sharing the core makes a capsule expensive. One switch alone, with the same batches, cost as much:
801 ns, against 752, 797, 884 and 973 for 2, 4, 6 and 8 switches in separate runs.
