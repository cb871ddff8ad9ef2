# The cost of a capsule on the tenants' side

## Problem

With [rings](shared-memory-rings.md), a capsule of `tenants.toml` cost the tenants 1.8 us and its switch 0.6. At 14.4 M/s that
is 35 cores of 32, so the tenants' side decided the rate. The profile was flat: no source line had 5%.

## Method

Three generator threads ran 117 tenants at 1.36 M/s with a round every 80 us, on a machine that compilers shared. One binary
cost 1,100 or 2,000 ns depending on the minute. So up to five builds ran at once on the same cores, in alternating windows of
67 ms, each with a monotonic clock that stood still outside its windows. Equal builds then agreed within 2%. Compare within
a row only.

A timer around each phase gave, in ns for each verified capsule:

| Draw and submit | Send | Serve forwards | Send replies | Receive | Check | Look for frames |
|---|---|---|---|---|---|---|
| 244 | 275 | 405 | 104 | 354 | 105 | 119 |

A heavy-hitter capsule, which no endpoint sees, cost 794 ns, a cache capsule 1,673 and a balancer's 1,827. Callgrind counted
about 5,000 instructions for each capsule.

## Changes

| Change | Before, after | Kept |
|---|---|---|
| Encode a datagram on the stack and write it straight to its ring; poll only sockets for which `NeedsPoll` is true; `memcpy` instead of `rep movsq`; replies in the channel's own memory. Not measured apart, but for the next row | 1,724, 1,552 | Yes |
| `NeedsPoll` for endpoints alone, with prefetches | 1,861, 1,776 | Without the prefetches |
| No mutex for an endpoint with one allocation, and `memcpy` instead of `std::ranges::copy`, which was a loop | 1,572, 1,544 | Yes |
| `Reply` prefetches its ring frame | 1,544, 1,517 | Yes |
| jemalloc in `capsule` | 1,519, 1,365 | Yes |
| Prefetch the whole request frame, not 240 bytes | 1,206, 1,163 | Yes |
| Increment the bystander histograms 2,048 at a time | Their cost fell from 98 to 14 | Yes |
| Prefetch all of a channel's state, in four stages, before `Submit` and `Poll` | 1,861, 1,903 and 1,934 | No |
| Transparent huge pages, with glibc and with jemalloc | 1,519, 1,506; 1,365, 1,377 | No |
| Profile-guided and link-time optimization | 1,816, 1,647: means of four separate runs each | No: it doubles the build, and users' programs would not get it |
| `NeedsPoll` also prefetches the replay entries, the slots and the reply memory | 1,515, 1,508; 1,548, 1,513 | No |
| One clock read fewer in an endpoint | 1,544, 1,560 | No |
| Each generator thread opens its own channels | 1,464, 1,425 | No: a join would stall the thread |
| No fence after a frame | 1,464, 1,407 | No: a wake-up could be lost |

Together, and with the changes to shared code in [switch-turn-cost.md](switch-turn-cost.md), a capsule went from 1,983 to 1,515 ns and from
2,090 to 1,548.

Removing a part shows what is left in it: the endpoints' duplicate filter costs 107 ns of 1,658, the cache model 46 and the
sketch model 24.

## Wrong guesses

- **Cache misses in the channel's state.** Prefetching them gained what it cost, for the second time. The expensive misses
  are those of the TLB. A dependent load from one of 8,192 pages takes 58 ns on this machine, and from one of 16,384 pages 237 ns,
  against 8 and 18 ns for as many adjacent lines. jemalloc and the deferred increments both touch fewer pages. That huge
  pages gain nothing suggests that the host maps the guest in small ones.
- **Transfers between cores.** With the switch and the generator on one core, a capsule still cost 1,235 to 2,084 ns, against 2,170
  to 2,511 on two.

## A fault that the instruction counts showed

Callgrind had one `sendto` for each endpoint reply. A channel first asks for a direct and a relayed copy, and took the order of
their arrival as its test for a NAT. A slow or sleeping client finds both waiting and reads the switch's ring first. So it had
every reply relayed from then on, at the switch's expense. A direct copy now counts whenever it arrives.

## Stalls

Pauses of over 300 us took 0.5% of a generator thread's time. The largest part was `AssignPoolSlots`, even with a radix sort
in place of `std::sort`. Next came the kernel's compilation of the filter for each new Unix socket, and the creation of links.

## Tenants that share sockets

With batches of 64 over UDP, the generator was busy 47% of the time, against 38% at commit 04797b1, which has no duplicate filter
and no retransmission. In an overloaded run the endpoints' filter took 20% of the profile, because a switch emits forwards out
of order and each of those needs a search. A bitmap of recent positions, with hashing only after a real lookup, removed the
search from the profile and gained nothing: 46 and 47% busy at 1.6 M/s, and 85% for both at 3.6 M/s. It was not kept.

GCC had deleted the function that prefetches the slots of a datagram's replies. Restoring it cut the receive path from 7.2 to
3.4% of that profile.

## Collapse after a stall

Near 14 M/s, one disturbance could drop the whole machine to 0.05-0.7 M/s for the rest of the run, with idle switches. Stopping the
generator for 300 ms reproduced it with 20 threads, and never with 3. Slow endpoints fed three loops:

| Loop | Now |
|---|---|
| Each forward was retransmitted about six times, and each copy asked for a relay, which costs the endpoint a UDP send | No retransmission for 50 ms while all peers are on the host, and none while late replies still arrive |
| After 50 ms a cache read was executed anew, and after 100 ms it bypassed a healthy switch, to the same origin by UDP | Only the wait for the switch counts toward a bypass |
| Each UDP datagram made its socket register again with one epoll instance for the whole process, under its mutex | One instance for each thread |

They were measured only together. The two seconds around the stop verified 1.4 and 6.4 M/s of 13.4 before, and 12.0 and 8.6 after.
Timeouts fell from 348,000 to 66,000.

## Cores of different speed

At 10.5 M/s, with equal loads, some generator threads were saturated while others waited for half of the time. The slowest set the
p99. A server has no request pending in its thread, so it can move, and the benchmark now moves servers from threads with long
rounds to threads with short ones. p99 in ms, one run for each figure:

| Rule | 8.6 M/s | 10.5 M/s | 12 M/s |
|---|---|---|---|
| None | 0.91, 0.65 | 32, 784 | 73, 767 |
| Rounds over 60 us within 10 ms | 1.1, 3.0 | 4.6 | |
| Over 250 us within 10 ms | | | 43, 25 |
| **Over 300 us within 10 ms, or 30 us within 80 ms** | | 4.3 | |

## Result

With the switch's own gains, the rate at a p99 of about 1 ms rose from 5.3 to 9.6 M/s on 8 switch cores. The customer's 14.4 M/s, which
had saturated the machine at 10.9 to 13.8 M/s, had a p99 of 2.8 to 3.7 ms.

Merged traffic got worse: `tollgate.toml` went from a p99 of 1.2-2.0 ms to 1.2-87 ms, with its 14 generator threads 90 to 97% busy. The
cause was not isolated. The origin's exact fence arrived at the same time. jemalloc had replaced a step that touched 16 MiB of each
thread's heap, but restoring that step gave 4.8 ms against 1.2, and 1.8 against 1.3 with 16 generator threads.

One more trap: a script that listed processes every 2 s held a core for 50 ms, and appeared as resizes of 40 to 90 ms.
