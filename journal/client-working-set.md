# The generator's cost for each capsule

## Problem

In the main job a generator thread spent about 530 ns in user space and 440 ns in the kernel for each capsule,
twice what the switches did. The profile was flat: no function had more than 4%. The samples inside the functions
sat on the first load from a slot, on the locked exchange of the tenant lock, and on loads that followed a narrower
store. A slot had 448 bytes, of which a capsule touched three cache lines in each of four steps, and removing
its timer touched two other slots.

## Method

Every time here is from a machine that others kept at a load average of 20-75. Identical runs differed by up to a
factor of two, probably with the load of the other hardware thread of the core. So there are three measures:

- **Instructions**: callgrind on `Worker::Run`, one thread, full batches, 31% cache hits. Repeatable.
- **User time**: `perf` samples of a quarter of the main job, one run of each neighboring pair back to back.
- **Saturated rate**: one thread, 4 polling switches, 58 tenants, nine alternating runs of 1.5 s.

## Changes

| Step | Instructions | User ns, before and after | Saturated M/s: median (range) |
|---|---|---|---|
| Before | 2,382 | | 1.48 (1.14-1.84) |
| 1. Slots of 64 bytes, a timer for each send, completions that point into one copy of the datagram, a counting sort by program | 2,270 | 731, 539 | 1.81 (1.24-2.35) |
| 2. Prefetch passes over a whole batch, biased tenant locks, fewer store-forwarding stalls in the services | 2,157 | 513, 414 | 1.42 (1.17-2.12) |
| 3. One endpoint send a round, and no epoll for a polling thread | 2,180 | kernel: 334, 296 | 1.62 (1.43-2.65) |
| 4. Flat pools, a packed route, a direct-mapped cache of destinations | 1,830 | 336, 290 | 1.94 (1.45-2.33) |
| 5. Prefaulted heap, one invalidation program, and changes to the switch's send buffer | 1,808 | | 1.70 (1.46-3.27) |

The saturated rates cannot rank neighboring steps. The parts of a step were not measured alone, except as below.

On a separate 32-core machine, six runs of 2 s each gave 1.50-1.90 M/s before (median 1.75) and 1.62-2.54 M/s
after (median 2.32). That is a third more, and short of the factor of two in user time that was the goal.

**Slots.** A capsule with more than two argument words or a payload takes a second record from a pool of its own.
Credentials are read from the route when the batch is encoded, instead of being copied into the slot.

| Timer design | Why or why not |
|---|---|
| A linked list of slots | 24 of the 64 bytes, and two more misses for each reply |
| A ring in send order, cleared lazily | One lost capsule keeps the ring growing for a whole timeout |
| Slots inside their batch | One lost capsule holds 64 slots |
| **A group of slot indexes for each send** | A reply decrements a counter that its neighbors share |

**A wrong guess.** With slots that small, the prefetch pass over a datagram looked unnecessary, and step 1 dropped
it. 43% of the reply handler's samples then sat on the first load from the slot. Even a slot that was written
200 us earlier missed when its batch was encoded. Step 2 prefetches before both.

**Locks.** An uncontended exchange costs 7.5 ns in a loop, but it also waits for every earlier store that missed,
which is what prefetching was meant to hide. It had about 20 ns of samples for each capsule.

| Option | Why or why not |
|---|---|
| One lock for each worker | After a move two workers use one tenant for some milliseconds, and would wait for each other's whole rounds |
| `membarrier` on the rare side | Interrupts every generator core for each change, and ThreadSanitizer cannot check it |
| **A tenant lock that becomes biased to its worker after 256 acquisitions** | The fast path is one load. Another thread waits once for the end of the worker's step |

**Pools.** After step 3 the code ran at about two instructions a cycle, so their number mattered. Finding an object
in chunks of doubling size cost 210 instructions for each capsule. A pool is now one vector. Past 1 MiB it reserves
64 MiB of address space, so that a backlog is never copied.

**Page faults.** Buffers and pools grew just when a thread was behind. Touching 16 MiB of each thread's malloc arena
before the run took the faults of a thread in a 5 s run from 295 and 457 to 58 and 91.

## System calls

Counted with a preloaded library, for 64 capsules. Between the two runs the switches also began to poll, which is why
the client's send became cheaper, and the threads went from 0.75 to 1.2 M/s each.

| Call | Before: calls, us | After step 3: calls, us | Bytes |
|---|---|---|---|
| Send of capsules, with fills and invalidations | 1.11, 16.6 | 1.10, 8.5 | 7,000 |
| Send of endpoint answers | 1.18, 9.1 | 0.47, 3.7 | 2,270 |
| Receive | 1.67, 6.7 | 1.30, 5.4 | 7,000 |
| Empty receive | 0.40, 0.35 | 0.38, 0.28 | |
| `epoll_wait` | 0.91, 1.3 | 0 | |

Copying the bytes takes about 25 ns for each capsule, so naming programs by a hash instead of repeating them could
gain little. The cost is in the number of messages. A round used to send its answers twice: after the forwards, and
after the completions that acknowledge writes. Those now wait for the next round, which read them anyway. Dropping
epoll alone gave 285 and 306 ns of kernel time against 269 and 296.

## What did not help, or was not built

| Idea | Result |
|---|---|
| An inline logarithm for the arrival gaps | 10 instructions fewer. Reverted |
| Rounds without the 50 us interval | p50 of the main job 217-251 us against 290-316 us on a calm host, and p99 667-868 us against 709 us. No clear gain in the tail, so the default stays |
| One read program for admitted and other reads | Not built. The switch would run both branches for the group, which is about what two groups cost |
| Delivering an endpoint's answer to a channel of the same process directly | Not built. It would measure something that no deployment has |
| `SO_REUSEPORT` with a steering program in place of sibling channels | Not built. It is more sockets than the workload has |
