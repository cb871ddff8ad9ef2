# A dead switch must not delay the others

## Problem

After a switch was killed at peak, the p99 of the phase was 0.6-0.9 s, and the generator skipped capsules. The
suspects were in the channel, where every pending capsule had a life of its own:

- An idempotent capsule without a reply was resent after 50, 100, 200, 200, ... ms, whether or not the switch had
  answered anything. A switch that is merely 50 ms behind thus got half as much traffic again.
- A refused capsule was resent on its own schedule, in the end every 20 ms. A switch without a lease refuses 300,000
  capsules a second, each for a second, which asks for up to 15 M resends a second.
- That schedule also lengthened a move's pause. It resent after 50, 150, 250, 450, 850, 1,650 and 3,650 us, and a
  "moved" that followed a "busy" waited for the next step.

## Choices

| Question | Options | Choice |
|---|---|---|
| Refused capsules | A longer backoff for each; a queue for each allocation with one probe | The queue. Its cost is independent of its length, so the probe can follow after an eighth of the time waited. "Moved" releases it at once |
| Unanswered capsules | Resend all; a round-trip estimate; ask whether a later send was answered | The last, as in TCP's RACK. Otherwise 64 resends in each retry interval, so a client with few capsules behaves as before |
| Draining a backlog | At once; 512 capsules in each poll; a share of the time | One capsule for each 4 us since the last poll, and at least 48 |

## Measurements

8 switches at 250,000 capsules/s, 2 generator threads, 8 reserved cores of a shared machine, one run each. The busiest
switch is killed for 3 s, one is paused for 0.2 s, and one is partitioned for 3 s.

| Version | Not sent | Kill: p50, p99 | Healthy tenants' p99: kill, pause, partition |
|---|---|---|---|
| Before | 793,419 | 239 ms, 998 ms | Not measured. The run was 260 ms behind even before the first fault |
| Queues and limited resends, 512 capsules in each poll | 0 | 0.25 ms, 730 ms | 96, 0.71, 85 ms |
| 48 capsules in each poll | 0 | 0.23 ms, 735 ms | 0.84, 0.59, 0.61 ms |

**The p99 of the phase was the wrong measure.** It hardly moved, because it belongs to the dead switch's own tenants:
their capsules wait up to the timeout for a new switch and are then answered correctly. The report now has
`healthy_rtt_p99_us` as well.

That figure showed the remaining cause. A log of late capsules by switch had none while 300,000 capsules piled up,
and a delay of 190 ms on every switch of the thread as soon as the pile began to shrink. 512 cold capsules cost more
than the 384 new ones that a round may send, so the backlog had priority over new traffic.

On a separate 32-core machine, with the main job's load and the busiest switch killed, in pairs of runs with
`poll_interval_us` 50 and 0:

| Time that the host withheld from the vCPUs in the pair | Healthy p99 before the kill | After it |
|---|---|---|
| 7 s | 0.71, 0.87 ms | 0.75, 0.73 ms |
| 37 s | 156, 0.67 ms | 194, 2.9 ms |
| 101 s | 19, 575 ms | 270, 411 ms |

So a kill no longer shows in the others' tail, but a contended host still does, and can cause timeouts without any
fault. Which threads it stalled was not traced.

The effect on a move's pause as a client sees it was not measured alone.
