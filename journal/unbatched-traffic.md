# One capsule per datagram

A switch must hold 300,000 unbatched capsules/s from thousands of sockets, and should hold 600,000. One
thread does not: it answered 121,000 to 140,000 a second and lost the rest. A bare echo server does no
better (155,000 to 162,000), so the cost is the kernel's, about 6 us for a receive and a send.

All figures: `socket_bench --batch 1 --sockets 2048 --threads 12 --rate R`, open loop, 1 s runs on an
otherwise idle 32-vCPU VM, three runs each. p99 varied widely between runs.

| Design | Offered | Verified | Cores | p99, us | Lost |
|---|---|---|---|---|---|
| One thread | 300,000 | 121,000-140,000 | 1.1 | 77,000-82,000 | 53-60% |
| AF_XDP over veth, one queue, copy mode | 300,000 | 193,000-219,000 | 1.0 | 28,000-29,000 | 27-36% |
| | 600,000 | 196,000-243,000 | 1.0 | 25,000-31,000 | 60-67% |
| 6 threads with `SO_REUSEPORT` | 300,000 | 300,000 | 4.3-4.4 | 295, 318, 476 | 0 |
| | 600,000 | 600,000 | 5.0 | 592, 605, 2,920 | 0 |
| **Overflow threads** | 300,000 | 300,000 | 2.7-3.0 | 649, 791, 1,153 | 0 |
| | 600,000 | 593,000-600,000 | 4.7-5.1 | 385, 855, 22,159 | 0, 0, 1.1% |

AF_XDP is the cheapest per core, by a factor of 1.5 to 2, but over veth its transmit still runs the
clients' receive path in the switch's thread. It would need several queues and threads too, and it needs
root, an interface of its own and no GSO.

`SO_REUSEPORT` has the better tail at 300,000/s. But its threads always run: batched traffic, which is
the normal case, would be spread over six threads that contend for the pipeline on machines that host
dozens of switches. Overflow threads sleep until the packet thread receives a full buffer of single
datagrams, and sleep again when they find fewer than 4. Both losers are in `bench/dataplane`.

## The mutex

The first overflow threads took turns in the pipeline under a mutex; [it is gone now](#without-the-mutex).
The reasoning then: the packet thread was meant to take no lock, and two designs keep that rule. Handing
only the sends to other threads leaves one thread receiving everything. Handing whole batches to a
dedicated pipeline thread needs either a spinning core or two wake-ups per batch, at about 12 us each.
The mutex is uncontended unless overflow threads are awake, is held only while a batch executes, and is
never taken by the control thread. The price is that two datagrams of one sender can be reordered while
overflow threads run, which UDP allows anyway.

## When to wake

| Wake at / sleep below | 300,000/s: cores | p50, us | p99, us | 600,000/s: cores | p99, us |
|---|---|---|---|---|---|
| **32 / 4** | 2.9-3.2 | 224 | 668, 742, 783 | 4.7-4.9 | 899, 1,993, 3,868 |
| 8 / 4 | 3.6-3.8 | 166 | 528, 754, 1,069 | 5.2-5.4 | 4,808, 5,146, 7,090 |
| 8 / 1 | 3.6-3.9 | 131 | 432, 2,089, 4,511 | 5.3-5.7 | 254, 766, 1,456 |

Waking earlier lowers the median and costs a fifth more CPU. No setting kept p99 under 1 ms in every run
at 600,000/s, so the cheapest stays.

## An unbatched flood

Flood isolation was first measured with a flood at 64 capsules per send, where refusing is nearly free. The
same 900,000 capsules/s, one to a datagram, cost six cores, and the neighbors' capsules waited in the same
receive queue. Two thirds of the flood is throttled, and each refusal was a send, which costs more than the
receive. The switch now answers the throttled capsules of at most 50,000 datagrams a second for each
tenant. That is above the roughly 40,000 datagrams of the batched flood, which still gets every answer.

`socket_bench --threads 1 --sockets 2 --rate 300000 --flood 900000 --flood-batch 1 --flood-threads 10`, old
and new alternately on a shared machine. The figures are the neighbors'.

| Load average | Build | p50, ms | p99, ms | Lost, % |
|---|---|---|---|---|
| 22 | Answer all | 9.0, 8.6, 8.5, 9.7 | 12, 13, 12, 16 | 5.0, 2.9, 2.6, 10.0 |
| | Bounded | 0.5, 0.5, 0.6, 7.4 | 6.9, 9.1, 6.7, 23 | 0, 0, 0, 11.7 |
| 12 | Answer all | 0.9, 3.1, 0.9, 0.6 | 5.0, 9.3, 9.3, 3.8 | 0, 0.41, 0.31, 0 |
| | Bounded | 0.5, 0.5, 0.5, 0.5 | 3.9, 2.5, 0.9, 8.5 | 0, 0, 0, 0.07 |

It removes the standing queue in most runs, but it does not reach a p99 of 1 ms, and the switch still needs
six cores: the 300,000 capsules/s that the tenant is entitled to are expensive unbatched. One more run of the
new build, under `perf`, lost 14%. Isolation that holds without spare cores needs a receive queue for each
heavy sender; see [flood-isolation.md](flood-isolation.md).

## Without the mutex

Flood threads have low priority, and one that is preempted while it holds a mutex would stop every tenant.
So I/O threads now submit their batches to the packet thread, which alone executes. The figures below are
from reserved cores of a shared machine, where the saturated rate of one build drifted between 0.65 and
0.86 M/s within a minute.

To see gains of a few percent under that drift, one process switched each option on and off at random every
4 ms, saturated on 6 cores. Three or four runs of 4 s:

| Option | Gain in rate | Kept |
|---|---|---|
| Prefetch the input, which another core received | 2.4% (one run) | Yes |
| The same, and the output buffers | 2.0-4.3% | No |
| A socket for each thread's sends | 3.6-5.4% | No: each must join the port, which needs a filter on every busy switch |
| No IP ID (`IP_PMTUDISC_DO`) | -0.7 to 3.0% | No: it ends fragmentation on a path with a smaller MTU |
| One reader of the socket at a time | -0.2 to 3.0% | No |
| The packet thread executes between 8 sends instead of 4 | -1.3 to 0.7% | Yes, it is fewer calls |

In separate runs, receiving the next batch while the last one executes gave 0.65-0.86 M/s against 0.59-0.61,
and the mutex 0.64-0.69. A receive socket for each thread gave 0.55-0.68 M/s on 4 cores against 0.48-0.52 for
one socket, but a thread that shares a core then stalls its whole queue: p99 was 6-85 ms at 600,000/s.

The first version had a p99 of 5.5 ms at 600,000/s, against 0.4-1.0 ms with the mutex. The suspect was the
single executing thread. A timeline of the late capsules showed most of them in the first 40 ms instead:

| Cause, from `perf sched` | Change | p99 at 600,000/s, 1.2 s runs |
|---|---|---|
| | First version | 5.5-5.6 ms |
| Each thread started its successor, which waited 7 ms on its parent's core | Start overflow threads with the switch | 2.8-3.5 ms |
| 64 `malloc` calls for each outbox grew the heap, and the threads queued on `mmap_lock` for 8-12 ms | One allocation for each outbox | 0.55-1.3 ms |

| 600,000/s, `--threads 12` on 24 cores, four runs of 1.5 s | Cores | p50, us | p99, us |
|---|---|---|---|
| Mutex | 4.9-5.8 | 173-231 | 419, 437, 582, 2,352 |
| Packet thread executes | 5.6-5.9 | 240-496 | 619, 693, 2,884, 3,411 |
| **And a thread leaves a core that it shares with another** | 5.6-5.9 | 237-363 | 651, 697, 842, 1,688 |
| And 7 overflow threads instead of 5 | 6.1-7.5 | 209-465 | 536, 580, 913, 2,884 |
| And they sleep below 12 datagrams instead of 4 | 5.6-6.9 | 239-365 | 707, 850, 1,144, 1,195 |

A packet thread that only executes once 3 or 4 others are awake used 6.5-7.4 cores and had a p99 of 0.7-3.3 ms,
in runs where the mutex had 1.7-2.9 ms. No run in this table lost a capsule.

The mutex is still somewhat cheaper for this traffic, by up to half a core and 100 us of median. It lost because
of floods, and stays as `socket_bench shared-socket`. Neither design keeps p99 under 1 ms in every short run on
a busy host: the kernel needs 7 to 9 us for each capsule, so six threads are 90% busy and a stall drains slowly.

## The cost of one batched wake-up

In the main job 55% of a packet thread's time is in the kernel. Twelve `socket_bench --threads 1 --rate 300000`
processes on 8 cores, three runs:

| Wait | Cores for each switch |
|---|---|
| **`poll`, then `recvmmsg`** | 0.263-0.271 |
| Block in `recvmmsg` | 0.263-0.275 |
| `epoll`, edge-triggered | 0.266-0.271 |
| `poll`, without IP IDs | 0.268-0.278 |

Nothing changed. The profile is flat: `poll` is about 3% and the IP ID 0.3%, and the rest is the context switch
and cache misses in the three sends of a batch. Only fewer sends or wake-ups for each capsule would help.

## The first 20 ms, again

A timeline of the capsules above 1 ms at 600,000/s showed up to 15,000 in the first 30 ms of a run, and in a calm run
few later. The packet thread took about 300 page faults there, in the outboxes of the overflow threads, and five
threads then drained the backlog slowly. Six runs of 0.4 s each; the host was fast in some and slow in others:

| Overflow threads | Buffers | p99 on the fast host, us | On the slow host |
|---|---|---|---|
| 5 (an earlier series, on a slow host) | Touched on first use | | 1,543 to 13,957 |
| 7 | Touched on first use | 518 to 797 | 2,950, 3,730 |
| **7** | **Each thread touches its own when it first wakes** | 439 to 574 | 1,409, 1,596 |
| 8 | The same | 395 to 487 | 1,668 to 2,357 |
| 7 | Touched when the switch starts | 364 to 391 | 716, 836 |

The last is the best, but costs every switch 3.6 MB to save a few milliseconds once. With 11 or 15 threads the switch
used 7 to 11 cores and p99 was 4 to 98 ms: the threads spin on the lock of the one receive queue. Admitting only one
or two readers at a time did not help.
