# Rings for tenants that share no socket

## Problem

The figure of 14.4 M capsules/s needed the generator to merge all the tenants of a switch into one socket. With
`tenants.toml`, where each of 700 tenants has 4 channels and its own endpoints, commit 04797b1 had a p99 of 14 to 45 ms at
0.6 M/s. A channel offers 5,000 capsules/s, so each send carries one, and a capsule needs 2.5 sends of 4.5 us.

Unless stated otherwise, figures are from a quarter of that workload (12 switches on 3 cores, 175 tenants on 5) on a
32-vCPU machine that compilers shared. The same binary cost 1.1 or 2.2 us for each capsule depending on the minute. So a
temporary patch switched between variants every 20 ms inside one run, and summed time and capsules for each. Equal
variants then agreed within 1%. Compare within a row only.

## Where the rings sit

| Option | For | Against |
|---|---|---|
| Rings of decoded capsules, between a tenant and its switch | No parsing, and the program could be sent once | A second path through ingress, retransmission and the client. The design requires the program in each packet |
| Rings of datagrams to the switch, which relays endpoints' replies | 6 links for each tenant | The switch, whose cores are the figure of merit, handles half as many datagrams again, and pays every wake-up |
| **Rings of datagrams between any two sockets** | Nothing above the socket changes, and UDP is the fallback for every failure | 14 links for each tenant |

Only the last was built.

## Descriptors and wake-ups

A Unix connection for each link would report a dead peer and carry doorbells. But a program with 16 channels to 48
switches would pass the default limit of 1,024 descriptors, where it worked before. So a link holds none.

| Doorbell (`doorbell_bench`, busy machine) | Send and receive | Verdict |
|---|---|---|
| eventfd | 0.8 us | The receiver shares the file's flags, so it can fill the counter, clear `O_NONBLOCK` and block the switch |
| futex | Not measured | An event loop cannot wait on it |
| **Unix datagram to an abstract name** | 2.9 us | To tenants |
| **UDP** | 5.5 us | To a switch, which must have no Unix address: releasing a passed descriptor can block |

Without a connection, death shows only as a ring that nobody reads. A cluster test then lost the first capsule after a
restart of the switch, in the old ring. Hence the probe after a pause of 50 ms.

A link is keyed by address and tenant. With the address alone, a tenant could keep a link, close its port, and read what
the switch sends to that port's next owner.

## Faults that only a profile showed

Each of these answered correctly, over UDP.

| Symptom | Cause | Fix |
|---|---|---|
| A fifth of the tenants' time in the kernel | A link was offered with replies, and a cache origin's fills get none | Offer on requests, and let `Flush` read offers. 1.8 to 1.4 us for each capsule, in separate runs that also differ in the wire format |
| 9,700 handshakes/s, and 6% of requests on UDP | Relayed replies had earned the channel a one-way link first | A duplex link replaces it |
| 250 ms of latency at the start of a run | One process set up 11,000 links at about 0.2 ms each | A warm-up in the benchmark. A real tenant has 14 |
| With a warm-up of 1 s, 50 to 290 ms in the first 2 s of a full run | Not isolated: either unfinished setup, or a link whose acceptor had forgotten the offer, which kept its peer on UDP for 10 s | A ramp of 4 s, and such a link is replaced. Not seen in 18 runs after both |
| Packet threads preempted for 200 us | The launcher put the new liveness thread on their cores | Place threads by name |

## Overload

Eight switches on one core, offered 2.16 M/s, verified 1.23 M/s with a p99 of 0.8 s. Three loops fed each other. Clients
retransmitted what was still in the ring. A link whose reader was 50 ms behind fell back to UDP, at ten times the cost.
And each switch took its neighbors' long turns for a foreign thread, stopped polling, and needed doorbells.

Now a client does not retransmit an unread frame, only a reader without any progress stalls a link, and a channel leaves
at most four datagrams unread. With 16 the same run verified 1.30 M/s, and with 4 it verified 2.08 M/s.

## The cost of a capsule

A cache line takes 60 ns between cores of one chiplet and 230 ns between chiplets, and 27 of the 31 other vCPUs were
on another one. Nanoseconds for each capsule:

| Change | Tenants, before and after | Switch | Kept |
|---|---|---|---|
| One epoll instance for all polled sockets, instead of a system call for each every 4 ms | 2,348, 2,219 | | Yes |
| `PrefetchPoll` for the next reply | 1,134, 1,074 | | Yes |
| `PrefetchPoll` also takes the request's lines for writing | 1,798, 1,705 | | Yes |
| A clock that is read at most once a microsecond | 1,866, 1,798 | | Yes |
| Doorbell and close marks in the next frame, not in a line of their own | 2,268, 2,219 | 955, 933 | Yes |
| Prefetch the replay windows of a batch | | 963, 933 | Yes |
| Prefetch the replay cache's next chunk | | 666, 643 | Yes |
| One hot page for each ring instead of three (whole machine, saturated) | 6.3-6.9 to 6.6-7.3 M/s | | Yes |
| A hint that prefetches all of a channel's state before `Submit` | 1,134, 1,170 | | No |
| No fence after a frame | 1,134, 1,104 | | No: a wake-up could be lost |
| Prefetch a reply's second line; prefetch as non-temporal | 1,705, 1,699; 1,705, 1,729 | | No |
| Cycle through 1.5 KiB of a ring instead of 4 | 1,758, 1,776 | 895, 916 | No |
| Huge pages for the tenants' heap | 2.76, 2.80 M/s | | No |
| Sort the shared batch by program | | 592, 583; 507, 488 with 8 switches on a core | No: it reorders a sender's datagrams |
| 12 open groups instead of 4 | | 592, 576; 225, 228 with one switch | No |
| Store no answers for retransmission | | 666, 648 | No |
| Read the socket only every 100 us | | 666, 651 | No: UDP tenants would wait |
| Hold a batch while the last datagram is unread | | One switch at 2.6 M/s: p99 1.0-1.1 to 0.7-1.0 ms. Main job: p50 worse in 2 of 3 pairs | No |

The wrong guess was that the rings' own cache misses dominate. With 20 tenants instead of 175, and the same rings per
capsule, the tenants' side cost 1,038 ns instead of 1,790. The rest is the state of 175 channels for each thread,
about 50 cache lines each, which no longer fits a core's cache. That cost belongs to a benchmark in which one thread plays
35 tenants, but it takes cores from the switches. The switch's profile is flat: no source line has over 3%.

The echo roofline of 0.1 us for each record has no program, replay window or reply store, and touches 2 lines where a
capsule touches about 10 in its rings alone.

## Switches that share a core

`sched_yield` gives threads equal time, not equal turns. A trace showed the busiest of six switches waiting 807 us
while the others took 21 turns. A FIFO futex queue for each core gave strict rotation, and no gain:

| p99 in ms, three alternating runs | 1.05 M/s for each core | 1.23 M/s |
|---|---|---|
| **`sched_yield`** | 1.2, 1.5, 0.8 | 4.0, 2.3, 2.5 |
| Futex rotation | 1.2, 2.5, 1.1 | 2.4, 5.6, 2.1 |

A hand-over needs two system calls instead of one, and the switches that got fewer turns had also had larger, cheaper
batches.
