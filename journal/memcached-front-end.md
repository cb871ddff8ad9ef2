# The memcached front end against plain memcached

## First design: a thread for each connection

Each connection had a thread, a channel and an origin connection, so a session was straight-line code and a
slow client delayed nobody else. Adjacent reads, or adjacent writes, shared their round trips. With
1,000 open connections the process had 150 MiB resident.

`bench/memcached_load/compare`, memcached 1.6.18 with one worker, 32-byte values, Zipf 0.99, closed loop, 3 s
for each cell, every value checked. The front end ran with `--item-bytes 32` and no effective rate limit. The
32-core machine was saturated by other work (load average 35), so only the ratios mean much. An earlier run
at load average 17 had ratios of 1.8 to 6.0.

| Connections | Keys | Keys for each get | Writes | memcached, keys/s (p50) | Front end, keys/s (p50) |
|---|---|---|---|---|---|
| 1 | 1,000 | 1 | 0 | 9,175 (97 us) | 3,211 (244 us) |
| 1 | 100,000 | 1 | 0 | 7,880 (107 us) | 2,429 (345 us) |
| 4 | 100,000 | 1 | 0 | 33,153 (105 us) | 9,779 (240 us) |
| 4 | 100,000 | 1 | 5% | 30,029 (99 us) | 9,680 (257 us) |
| 4 | 100,000 | 100 | 0 | 811,567 (356 us) | 326,633 (855 us) |
| 4 | 1,000 | 100 | 0 | 1,309,600 (230 us) | 523,300 (538 us) |

The front end was 2.5 to 3.4 times slower. A hit took two round trips in place of one, and a miss three. The
switch answered 87% of the keys over the whole run, which is the load that the origin was spared.

## Roofline

On this virtual machine a busy memcached spends 11 to 15 us on a single `get` and 1 us on each key of a
multi-get. So a request costs one receive and one send, and little else. A front end cannot avoid that pair.
Its floor is memcached's own cost, reached when the exchanges with the switch and the origin are shared by
many requests. With one request in flight nothing can be shared, and the floor is twice memcached's latency.
The first design spent 100 us for each request at 256 connections: seven times the floor.

## Second design: event loops

Figures are CPU microseconds for each key, as front end + switch + origin. Old and new alternated in one run,
median of three 1 s runs, at load averages of 45 to 160 on 32 cores. Differences under 10% are noise.

| Change | Case that isolates it | Before | After |
|---|---|---|---|
| Four event loops, each with one channel and one pipelined origin connection | 256 connections, `get`; "after" has no directory and is from another run | 100 + 22 + 15 | 13.5 + 2.9 + 2.6 |
| A write raises a generation and sends no capsule | 1 connection, `set` | 153 + 64 + 67, 3,300/s | 84 + 1 + 29, 6,100/s |
| A directory lets known misses skip the switch | 1 connection, `get` | 112 + 46 + 46, 2,600/s | 83 + 30 + 28, 5,000/s |
| | 32 connections, 100 keys | 0.90 + 0.34 + 0.65, 1.46 M/s | 0.66 + 0.24 + 0.60, 1.99 M/s |
| | 256 connections, `get` | 13.5 + 2.9 + 2.6 | 13.4 + 2.5 + 2.4 |
| Prefetch a batch's generations (the function was 12% of the profile) | 32 connections, 100 keys | 1.07 + 0.41 + 0.69 | 0.94 + 0.38 + 0.57 |
| 256 capsules for each send instead of 64 | the same | 0.94 + 0.38 + 0.57 | 0.91 + 0.30 + 0.60 |

In total, from the first design to the second in one run, in keys/s:

| Case | memcached | First | Second |
|---|---|---|---|
| 1 connection, `get` | 19,400 | 5,300 | 6,200 |
| 1 connection, 100 keys | 802,000 | 164,000 | 222,000 |
| 256 connections, `get` | 89,000 | 23,800 | 86,000 |
| 256 connections, `set` | 112,000 | 24,300 | 83,000 |
| 32 connections, 32 pipelined `get` | 265,000 | 591,000 | 869,000 |
| 32 connections, 100 keys | 2,700,000 | 1,180,000 | 1,977,000 |
| 32 connections, 100 kB values | 86,000 | 29,800 | 44,000 |

Generations began as the fallback for an invalidation that timed out. But the front end is the cache's only
reader and checks the generation of every hit, so they are sufficient, and leases and invalidations went.

Keys are not partitioned among the workers: that would pass most requests between threads, and a wake-up is
the largest cost here. They share only the atomic generations and the directory. One worker had about the same
cost for each request as four (18.9 and 18.0 us) and a third of the rate.

With one connection, 93% of the front end's profile is in the kernel, 61% in the scheduler's wake-up and switch
paths, and 3% in its own code. Not tried:

- Keeping values in the front end would remove the second hop, and the switch with it.

The shared origin connection has two costs. A large item delays the other misses of its worker. And a reply
cannot wait for its client, so a client that does not receive holds up to 128 items.

## Polling

A worker now polls for up to 200 us before it sleeps, but only if its last wait of the same kind (for a client,
or for a reply) was that short. So sparse requests poll only for their replies, and a distant origin is not
polled for. Keys/s, median of three 1 s runs, on a shared machine:

| Case | memcached | Sleeping | Polling |
|---|---|---|---|
| 8 reserved cores, 1 connection, `get` | 9,258 | 4,047 | 7,500 |
| 1 connection, `set` | 9,254 | 4,380 | 8,223 |
| 1 connection, 100 keys | 467,600 | 314,200 | 359,100 |
| 256 connections, `get` | 330,000 | 239,600 | 250,900 |
| 2 cores, 1 connection, `get` | 15,679 | 6,618 | 13,012 |
| 2 cores with two busy loops on them | 21,737 | 12,829 | 4,146, then 7,795 |

The last row is the cost. A thread that yields to a busy process waits for its whole time slice, while one that
wakes up preempts it. Suspending the polling for 200 ms after a yield of over 1 ms gave the second figure. Polling is
on because a host with a spare core is the usual case.

## A second front end

| Option | Why not |
|---|---|
| Make two coherent through the switch | A write would have to block the other's fills, and fail while the switch is down |
| A lock in the allocator, by origin address | Misses other tenants, other clusters and a second address of one origin |
| A lock item in the origin (the first choice) | Any client could stop the front end by overwriting it. Its renewals showed in `get_hits` and `cmd_touch`, it took cas values and a slab page, and an origin without free memory refused it |
| A connection in a state that `stats conns` shows (chosen) | |

The holder sends `ms KEY 0 !`. The flag is invalid, so the origin touches nothing, but it waits to discard the two
bytes of the data block, in the state `conn_swallow`. Each renewal sends those bytes and the command again. A holder
never looks for other marks, so no client can make it stop. A kill closes the connection, so a successor starts in
1 s instead of 6.

The origin can close the connection at any time, so finding no mark proves nothing. Hence the 1 s lease, and the wait
of one lease before a new holder serves. As with any lease, a write that a holder has already sent is not fenced.

## memcached's own tests

The first parser validated each command and expected one reply line for it. Wherever it was stricter or more lenient
than memcached, replies differed. It now finds only a command's end and key, and passes the bytes on, followed by a
no-op whose reply ends the batch. Meta commands then needed only their key, and the binary protocol a connection
for each client.

60 files of memcached 1.6.18's `t/` directory apply to a packaged binary over TCP. Debian's memcached passes 58 of them
within 70 s each (not `expirations` and `maxconns`). Through the first parser and the lock item 35 passed, and then 52:

| Failed | Because | Fix |
|---|---|---|
| `ascii-auth`, `issue_50` | The origin requires authentication, or speaks only the binary protocol | Pass such connections through. Hits would need a second copy of the access check |
| `idle-timeout`, `stats-conns` | The origin does not see the clients' connections | A table of clients |
| `watcher` | The same, for connection events | While someone watches them, each new client gets a connection to the origin |
| `conn-limits` | A failed pipeline got an error line before the end of the connection | No line, as from memcached |
| `lru-crawler` | A pipelined `metadump` was executed | memcached's error |

`conn-limits` also needed a connection to stay open after a refused read. And `watcher_connid` had passed only because
the workers connected in a convenient order. A client that asks for `stats conns` now gets a connection of its own.

`bench/memcached_suite/run` runs all 82 files, of which 14 skip themselves. `expirations`, `issue_67`, `restart` and
`unixsocket` fail without the front end too. Of the other 64, `daemonize` fails because the wrapper script cannot follow
the `-d` option of the memcached process. At load averages over 100, `binary-extstore` passed once and once ran into the
300 s limit.

`error-extstore` hung after a meta get of an item that the origin lacked the memory to load from disk. A worker now remembers
oversized keys and reads them with `gets`, whose error is well formed. A cacheable item on disk could still meet that reply.

A miss that will be cached is a meta get, because only that returns the lifetime. Other misses use `gets`, which
`stats detail` counts. The origin sends once for each `gets`, so adjacent misses share one. With 32 connections and 100
keys that took the rate from 0.95 to 1.57 M keys/s, against memcached's 1.77 M (six cores of a busy machine).

A connection to the origin for each client would have passed most of these, and given up the shared round trips of the
second design.

## An unreliable reference

The test that compares replies with plain memcached byte for byte first failed on `decr`: one server stored
`23 ` and the other `23`. memcached pads in place only when nothing else references the item. Sending the
reference one command at a time did not remove the difference; also turning off the LRU maintainer thread of
both servers did.

That change first turned the thread off for the origins of all tests, and dropped the `noreply` write and read
that ended each batch. Both are restored.

## Against memcached, without polling

`bench/memcached_load/compare build/bin/capsule` measures memcached 1.6.18 directly and through the front end,
alternately: four threads each, default options, no rate limit, loopback. The client runs a closed loop over
100,000 Zipf 0.99 keys with 32-byte values and checks every reply. Each figure is the median of three 1 s runs.
Other work saturated the 32-core virtual machine (load average 115 to 160), so rates are low and vary by up to
a factor of two between runs. The CPU times, in microseconds for each key, are steadier.

| Connections | Requests | memcached: keys/s | CPU | Front end: keys/s | CPU: front end + switch + origin |
|---|---|---|---|---|---|
| 1 | `get` | 19,400 | 32 | 6,200 | 77 + 27 + 39 |
| 1 | `set` | 27,700 | 20 | 6,100 | 84 + 1 + 29 |
| 1 | `get` of 100 keys | 802,000 | 1.07 | 222,000 | 2.15 + 0.97 + 1.39 |
| 256 | `get` | 89,000 | 14.7 | 86,000 | 16.6 + 3.0 + 3.1 |
| 256 | 95% `get`, 5% `set` | 123,000 | 11.2 | 96,000 | 13.6 + 2.2 + 3.1 |
| 256 | `set` | 112,000 | 13.1 | 83,000 | 12.1 + 0 + 9.7 |
| 32 | 32 pipelined `get` | 265,000 | 8.6 | 869,000 | 1.48 + 0.54 + 0.83 |
| 32 | 32 pipelined, 5% `set` | 293,000 | 7.7 | 516,000 | 2.88 + 0.98 + 1.99 |
| 32 | `get` of 100 keys | 2,700,000 | 1.00 | 1,977,000 | 0.71 + 0.26 + 0.58 |
| 256 | `get`, 10,000 values of 1 kB | 229,000 | 10.4 | 211,000 | 11.4 + 0 + 3.4 |
| 32 | `get`, 1,000 values of 100 kB | 86,000 | 33 | 44,000 | 44 + 0 + 27 |

## Admission by read counts

The workers share one [row planner](cache-admission.md#wide-values-admission-by-the-origin), skip it when it is locked, and
report one hit in 16. Share of reads 600,000 to 900,000 that hit, with the value sizes of `cache-size-study`, values over
1,024 bytes included (one connection, one seed):

| Words | Repeat window | Planner |
|---|---|---|
| 262,144 | 0.587 | 0.666 |
| 524,288 (the new default) | | 0.713 |
| 1,245,312 | 0.683 | 0.771 |

That seed was a favorable one. The result depends mostly on whether some of the hottest values are over 1,024 bytes. Five
other seeds, with the planner and 50 keys in each `get`, every reply checked:

| | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Reads of values up to 1,024 bytes | 0.896 | 0.825 | 0.930 | 0.879 | 0.892 |
| 524,288 words | 0.692 | 0.623 | 0.726 | 0.676 | 0.689 |
| Its [optimum](cache-admission.md#distance-from-the-optimum) | 0.754 | 0.684 | 0.787 | 0.738 | 0.751 |
| 622,720 words | 0.705 | 0.634 | 0.739 | 0.689 | 0.700 |
| 1,245,312 words | 0.750 | 0.679 | 0.781 | 0.732 | 0.745 |
| Its optimum | 0.821 | 0.750 | 0.854 | 0.804 | 0.818 |

`compare` on six cores at load averages of 83 to 120, with rings, polling and 262,144 words. The two policies' rates
differ by up to 1.4 times where they run the same code, so this shows no cost of the planner and cannot exclude one:

| Case, in keys/s | memcached | Repeat window | Planner |
|---|---|---|---|
| 1 connection, `get` | 4,674 | 3,607 | 2,334 |
| 1 connection, `set` | 15,574 | 7,715 | 5,440 |
| 1 connection, 100 keys | 322,000 | 115,800 | 119,400 |
| 256 connections, `get` | 39,922 | 26,076 | 32,838 |
| 256 connections, `set` | 84,251 | 79,863 | 69,926 |
| 32 connections, 32 pipelined `get` | 310,016 | 1,168,064 | 749,920 |
| 32 connections, 100 keys | 1,475,500 | 1,062,400 | 1,214,500 |
| 32 connections, 100 kB values | 23,861 | 15,402 | 14,313 |

That build also copied the last item of a batch once instead of twice. With 100 kB values the front end still took 1.3
to 1.4 times memcached's CPU time, so the change was dropped.

## epoll instead of Asio

The other servers use Asio, while a worker calls `epoll` itself, through 45 lines in `poller.h`. That is worth keeping
only if it gains something by itself. `build/bin/poller_bench` gives the CPU time to notice and receive one request, in
microseconds. Medians of 7 interleaved runs, on a busy machine (load average 65), with a deviation of up to 13%:

| Ready connections | Edge-triggered `epoll` | Asio, `async_wait` | Asio, `async_read_some` |
|---|---|---|---|
| 8 | 4.5 | 5.2 | 5.1 |
| 64 | 4.2 | 4.8 | 5.6 |

Asio's operations complete once, and starting the next costs a system call. The poller saves about 0.65 us of the
16.6 that a `get` costs the front end, or 4%, and stays. The whole front end was not rebuilt on Asio.
