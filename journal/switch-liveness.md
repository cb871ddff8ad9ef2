# The cost of heartbeats and leases

A switch whose packet thread hangs must fall silent. One way is a progress timestamp that the packet thread
refreshes. An idle thread then has to wake up to refresh it, and the threshold on its age adds to the
detection time. Instead each heartbeat and each lease request waits for an empty job to pass through the
packet thread. That needs no threshold, and a simulator hangs the thread by not running the job.

## Idle cost

A wake-up costs about 100 us of CPU time on the VM used here, so an idle switch took 0.8% of a core, which
is 8 cores for 1,000 switches. Most wake-ups were the 5 requests and 5 grants of each renewal.

Mean of 16 idle switches over 5 s, from `/proc/PID/task/*/schedstat`, two runs on a shared machine:

| Change, cumulative | CPU, % of a core | Wake-ups/s |
|---|---|---|
| Renew at every probe; let the timer fire early rather than postpone it | 0.78, 0.81 | 75, 81 |
| Postpone the timer | 0.68, 0.66 | 63, 74 |
| With five witnesses, renew at every second probe | 0.57, 0.51 | 51, 56 |

The second change has a price. When a quorum of witnesses dies at once, at least 980 ms of lease remain
instead of 1,080 ms, and the allocator needs about 850 ms to replace them. So it applies only with five
witnesses, where that is rare, and only while the last renewal succeeded.

Not done: asking only a quorum of the witnesses. It would save two of five requests, but a witness that
hears nothing reports its subject as silent, and the allocator relies on that.

## From 55 wake-ups a second to 15

Mean of 48 idle switches over 4 s, on 8 reserved cores of a shared machine. Repeated runs of one build differ by
about a tenth. The middle rows also had short [time slices](bystanders.md), and count preemptions as wake-ups.

| Change, cumulative | CPU, % of a core | Wake-ups/s |
|---|---|---|
| Before | 0.38-0.44 | 54-55 |
| One `recvmmsg` and one poll of the core for all queued datagrams | 0.41 | 66 |
| No empty job while the packet thread is known to make progress | 0.41 | 47 |
| All switches renew at the same probes | 0.36 | 44 |
| Grants wait in a second socket until the next probe | 0.31 | 36 |
| Requests wait there too | 0.22-0.26 | 15 |

The empty job is skipped if the packet thread finished a turn in the last 10 ms, or went to sleep in the last
450 ms and no datagram waits. So a thread that hangs while it works is noticed as early as before. One that is
frozen in its sleep is noticed at the first capsule or client probe, and without any at most 450 ms later than before.

Deferred messages are only delayed messages, so fencing is unaffected. They cost slack: when a quorum of witnesses
dies, 1,000 ms of lease remain after their last heartbeat instead of 1,100 ms, and the allocator needs about 850 ms.
So they are used only with five witnesses, while probes arrive, and while the last renewal succeeded.

**The aim of several times less CPU is missed: it fell by 42%.** A wake-up was not the main cost. Each of the 15
now takes 150 us on cold caches, 38% of it in the 60 `sendto` calls a second, and the rest of the profile is flat.
Linking protobuf, Abseil, libsodium and libstdc++ statically gained nothing (0.34% against 0.31%). Only fewer
messages would help, and probing every 200 ms or asking three witnesses of five takes slack from failure detection.

An idle switch has 14.6 MB of private memory, 12 MiB of which are its registers.

[overloaded-hosts.md](overloaded-hosts.md) covers threads that wait for a core.
