# 14.4 M capsules/s on one machine

## Problem

`tollgate.toml` puts 48 switches, 3 allocators, the generator, the origins and the backends on 32 vCPUs.
That is 2.2 us of CPU for each capsule. The [baseline](baseline.md) needed 1.25 us in the generator and
1.2 us in the switches, and reached 9.0 M/s with all 12 generator threads saturated.

Figures marked *idle* are from an otherwise idle 32-vCPU EPYC VM, three runs each. Figures marked
*shared* are from a machine of the same kind at a load average of 20-60, with one or two generator
threads at real-time priority, and vary by 10%.

## What this machine charges

Small test programs, shared:

| Operation | Cost |
|---|---|
| Loopback UDP send, 100 B to 12 KB with GSO | 4.4-4.7 us |
| The same when it wakes a sleeping receiver | 16.6 us, plus 19 us in the receiver, and 93 us until it runs |
| `usleep(50)` | 31 us of CPU |
| Dependent load within 512 KiB | 6 ns on huge pages, 16 ns on small ones |
| Dependent load within 4 MiB, and within 64 MiB | 187 ns, and 212 ns on huge pages or 321 ns on small ones |

So there is no usable level 3 cache, and going idle costs more than a whole batch of 64 capsules.
Speculative store bypass was suspected of being disabled by the host, because the profile was slow
everywhere. It is not: disabling it made a test loop 5 times slower.

## Changes

| Change | Before | After | Measured |
|---|---|---|---|
| Prefetch slots, requests and model state; address slots without a pointer table | 1.0 M/s a thread | 0.94 | shared, polling switches; see the next row |
| Never prefetch a null pointer | 0.94 | at least 1.2 | shared, polling switches |
| Each generator thread polls on a core of its own | 9.16-9.22 M/s | 9.97-10.18 | idle |
| Submit each round in tenant order, lock a tenant once for a run of capsules, fill headers in place | 1.02-1.13 M/s a thread | 1.18-1.39 | shared |
| The same, with other changes to the switch in between | 9.97-10.18 M/s | 11.10-11.28 | idle |
| 16 threads on 16 sockets | 11.10-11.28 | 14.31-14.40, p99 26-261 ms | idle |
| 16 threads on the 12 sockets, model state on huge pages, one sending endpoint socket | p99 26-261 ms | 14.40, p99 4-23 ms | idle, not separated |
| Rounds of 50 us instead of 100 us | p99 4.4-23 ms | 2.3-4.0 ms | idle |

The prefetches at first gained nothing. A key without model state was given a null address, on the
theory that a prefetch of null is free. It is a failed page walk that no TLB remembers, about 130 ns for
each capsule under nested paging.

Placement leaves the busiest thread 13% above the mean, and that thread alone decides the tail. Threads
therefore exchange whole switches, which keeps batches full, when one is 6% above the mean. Its gain was
not measured alone.

### More threads than sockets

The workload has 12 client sockets, and after all of the above a thread still needs 1.07 us for a
capsule, so 12 threads cannot reach 14.4 M/s. The options:

| Option | Why or why not |
|---|---|
| Open more sockets than the file says | Not the workload that was asked for |
| Origins and backends on threads of their own | Estimated to take 30% off a client thread, but invalidations would no longer ride in the clients' batches, which doubles the wake-ups of each switch. Not built |
| **Two channels on one socket** | `Channel::OpenSibling`. One bit of the request ID names the channel, and a datagram for the other one is copied to its inbox |

### Polling switches

`capsule-switch --busy-poll-us=500` polls with `sched_yield` after each batch, so no sender pays for a
wake-up. Idle:

| | Sleeping | Polling |
|---|---|---|
| 12 generator threads, saturated | 11.10-11.28 M/s | 13.03-13.23 M/s |
| 16 threads at 14.4 M/s: p50 | 508-584 us | 350-413 us |
| p99 | 2.3-4.0 ms | 5.2-8.7 ms |
| Worst bystander's p99 increase | 0.7-1.1 ms | 5.2-9.8 ms |
| Switch CPU | 12.3 cores | 15.2 cores, all that was left |

Polling looked like the answer while the generator was the bottleneck, and for a while the benchmark
turned it on by itself. With enough generator threads it loses. The likely cause: a switch that yields
goes behind every other runnable thread, the allocators and etcd included, while one that wakes up can
preempt them. It stays off, and is for switches with cores of their own.

### Cores for the control plane

The allocators and etcd get 2 cores that no switch uses. While the host withheld about 15% of the CPU time
this won three times of three: 14.38-14.40 M/s with p99 14-115 ms, against 12.7-14.4 M/s with 132-961 ms. On
a calmer host it made no measurable difference: p99 6.3, 14 and 68 ms against 4.9, 8.4 and 30 ms. It stays on
for the first case, and `separate_control_cores = false` turns it off.

The same code gave p99 2.3-4.0 ms on one instance of the machine and 4.9-30 ms on the next. With every vCPU
busy, the host's other guests decide the tail.

### A backlog outlived its cause

In `faults.toml` the tail stayed high long after the first kill. A dead switch leaves about 200,000
capsules pending, and the pools of slots and requests were plain stacks, so afterwards the few hundred
entries in use were probably scattered over all of those pages. `FreeList` hands out the lowest 2,048
indexes first. In the phase 6 to 12 s after the kill, this alone took p99 from 150, 230 and 986 ms to 1.3,
3.1 and 7.5 ms (idle, alternating runs).

## What did not help

| Attempt | Result |
|---|---|
| Link-time optimization of the generator | 1.32-1.42 against 1.32-1.66 M/s a thread (shared) |
| `glibc.malloc.hugetlb=1` | 12.2-12.5 against 11.9-12.6 M/s (idle) |
| One endpoint socket instead of two | 13.6-13.7 against 12.7-13.2 M/s (idle). A gain, but one socket cannot show that a packet reached the right backend |
| A scheduler slice of 100 or 500 us for the packet thread (`sched_setattr`), or rounds of 25 us | Within the spread of the unchanged runs, on a contended host |
| 18 generator threads | p99 3.6-7.7 ms against 4.4-23 ms at 100 us rounds, but resize p50 17-21 ms against 10-12 ms |
