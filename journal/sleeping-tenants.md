# Tenants that sleep

## Problem

Rings helped only tenants that poll. 700 tenant processes verified 0.26 M of 1.2 M capsules/s, half as many as by UDP.
Threads in epoll had a p99 of 8 to 119 ms at 2.4 M/s. A synchronous call took 22 us, where a polling switch gives 1.8.

Unless stated otherwise, figures are single runs of 3 or 4 s of a quarter of `tenants.toml` (12 switches, 175 tenants) on 8 cores of
a virtual machine that compilers shared. Those take a core for 3 ms about 1% of the time, so trust p50 more than p99, and compare
within a row only. [release-figures.md](release-figures.md#tenants-that-sleep) has the figures of the idle machine.

## The limit: a wake-up

A process that does nothing but sleep costs 28 to 45 us of CPU time for each wake-up here (`wakeup_bench`). Touching 100 further
pages adds 10 us, with huge pages too. At a low rate a capsule needs three wake-ups: for its arrival, in the switch, and for the
reply. So 36,000 capsules/s take 6 cores on either transport. From about 70,000/s the cores are full, and the rate grows only because
one wake-up serves several capsules. UDP batches just as well then.

**So rings cannot give 700 processes four times the rate of UDP on this machine, and no rate had a p99 under 1 ms.** At 18,000/s on
the idle machine, the p99 of the tenant's own timer was 0.54 ms, and that of the round trip 1.3 ms. The wrong guess was that cold caches
and system calls dominate: the profile is flat, and half of it is in the kernel.

## The collapse

The switches got 5% of the CPU time, like 12 of the 187 runnable threads. Each then waited up to 80 ms for a core. Its
clients took it for dead and changed to UDP, which cost it ten times as much. Two thirds of the capsules bypassed it.

| Change, by itself | Verified of 300,000/s | Kept |
|---|---|---|
| None | 29,000 to 32,000. UDP: 35,000 | |
| Packet threads at nice -10 | 297,000, but resizes took 1.3 s | No: it needs a privilege |
| A session, and so a scheduling group, for each node | 299,000 | No: the next row is as good, and pinned switches must yield to each other |
| **The tenants in another session than the fleet** | 299,000. UDP: the same | Yes. `capsule up` always did that, so this corrects the benchmark only |
| Cheaper doorbells, or a timer in the switch | 20,000 to 31,000 | For other reasons |

A container or a kernel without autogroups has no such groups, so the remaining runs kept one session, after a warm-up:

| Change | Verified of 300,000/s | Kept |
|---|---|---|
| None | 56,000 to 71,000 | |
| A time slice of 200 us for the packet thread | 26,000 | No |
| **A peer that is alive keeps its ring for 1 s** | 299,000, at a p99 of 106 ms | Yes |
| Both | 203,000 | No |

A longer timeout alone would lose a second of datagrams to each killed peer. So the writer asks the kernel whether the name of the
peer's Unix socket still exists, and a killed peer is found as early as before. The same question replaces the UDP datagram and the empty frame
after a pause. Those also drew a doorbell and new offers: 7,000 of 17,000 `sendto` calls a second at 12,000 capsules/s.

A cold start at the full rate in one session still overloads the switches by UDP until the links exist. It verified 107,000/s over
3 s, and 253,000/s over 8 s.

Even with two sessions, setting up links on full cores lengthens the tail of a short run. At 300,000/s the p99 was 94 ms on rings
and 60 on UDP, but after a warm-up 38 and 65.

With every change in this file, the p99 at 36,000/s fell from 18-36 ms to 9-11 in three alternating pairs.

## Doorbells to tenants

| Doorbell | `doorbell_bench` | Threads in epoll at 600,000/s: p50, p99 | Processes at 24,000/s: CPU time for each capsule |
|---|---|---|---|
| Unix datagram | 3.3 us, and an `epoll_wait` | 2.9 ms, 91 ms | 207 us |
| **eventfd** | 1.3 us with the `epoll_wait` | 0.25 ms, 2.0 ms | 184 us |

[Earlier](udp-overload.md#tenants-that-wait-in-epoll) two objections had ruled it out. An endpoint needs a descriptor for each link, so
those are limited, and datagrams remain for the rest. The last `close` takes a lock of the peer, so a switch does it on another thread.
That `close` also withdraws an unseen signal, so a datagram repeats it. A repeated `shutdown` of a socket pair would need no such
thread, but a descriptor in the reader. It was not built.

Doorbells still took half the time of a busy thread. Each of its channels sees under 1,000 replies a second, so only the thread
as a whole is busy.

| Way to do without | Verdict |
|---|---|
| A descriptor that stays readable | Not built: an edge-triggered loop would hang |
| The switch sends the doorbell only if a frame stays unread | Not built: an endpoint has no timer for that |
| **A deadline that is due while a reply is awaited** | p50 at 600,000/s from 212 and 541 us to 173 and 113. At 960,000/s from 2.9 and 1.1 ms to 0.68 and 0.15 |

A loop may serve its deadlines late or never, which used to be harmless. So a channel goes without doorbells only after the loop has
polled before the reply eight times in a row, and checks again after 256. Endpoints and Python have no deadline, and keep theirs.

## Doorbells to switches

A request to a sleeping switch costs its sender about 20 us, for the UDP doorbell and the wake-up of an idle core.

| Change | Before, after | Kept |
|---|---|---|
| A pinned switch with rings polls from 5,000 capsules/s | Threads in epoll at 150,000/s: p50 219 and 394 us, 104 and 116 | Yes |
| It sleeps on a timer of 100 us instead | The same: 261 and 291 us | No |
| An unpinned one polls from 5,000/s | Processes at 72,000/s: p50 775, 528 us. p99 15, 18 ms. Twice the switches' CPU time | No |
| An unpinned one that waits for cores sleeps on a timer of 200 us | Processes: p50 0.59, 0.60 ms at 72,000/s; 2.3, 1.2 at 150,000/s; 6.7, 2.9 at 300,000/s. p99 at 720,000/s: 998, 290 ms | Yes |
| The same for polling tenants, with 12 unpinned switches on 3 cores | p50 61 and 111 us, 344 and 369. p99 2.8 and 3.2 ms, 1.3 and 1.8 | The cost of the last row |
| A timer of 500 or 900 us | p50 at 300,000/s: 2.7, 2.9 ms and 4.7, 5.4 | No |
| A time slice of 100 us while it sleeps | Processes at 72,000/s: p99 9.6 and 10.8 ms, 10.4 and 16.1 | No |

The benchmark had also planned its cores for 8 us a capsule, where sleeping switches make it 30. That is why 0.6 M/s failed where
2.4 M/s did not.

## A synchronous call

A caller whose every call wakes the switch stays below the rate at which it polls. A lower rate for all would fill a core for
each of 48 switches. So the switch spins after a reply, on a budget that the saved wake-ups earn.

| p50 in us | Sleeps | Spins |
|---|---|---|
| C++, `fairness_bench call`, three runs | 29-30 | 2.1 |
| Python with `capsule up`, two runs | 35 | 3.2-3.3 |
| With 15 us of work between calls | 29-36 | 2.9-3.8 |
| In bursts of 20 calls every 5 ms | 34-36 | 2.7-3.0 |
| With 100 us between calls | 37 | 39-41 |

## The generator

| Change | Before, after | Kept |
|---|---|---|
| Its processes check for an interruption and report at different times | 18,000/s, idle machine: p99 2.1, 1.3 ms. CPU time 251, 238 us a capsule | Yes |
| One `epoll_pwait2` instead of `ppoll` and `epoll_wait` | 72,000/s: 94 and 97 us a capsule, 95 and 97 | No |
| The default timer slack of 50 us | 91, 87 us at 72,000/s; 242, 240 at 18,000/s | No |
| A process spins 60 us for its reply | With polling switches: p50 0.53, 2.3 ms | No |

The prober causes about 30 wake-ups a second for each client, 4% of those at 36,000 capsules/s. It was left alone.
