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

An idle switch has 14.6 MB of private memory, 12 MiB of which are its registers.
