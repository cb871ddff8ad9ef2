# B531: timeouts continue after a cache origin's pause

**Open, and not diagnosed.** An independent load with `ServeConcurrently`, a store of 0.5 ms and three busy cores paused the origin for 5 s. In four of four runs,
requests timed out for 2 to 4 s after it had resumed. No answer was wrong. In shorter runs it recovered within 1 s, and release 0.2.1
within 3 s, so starved cores are the likely cause.

A later attempt did not reproduce it. Six runs had 1,000 to 5,000 requests/s, a fifth of them writes, and 1 to 16 store threads, on lanes and on UDP, with a load average of 90 on 32 cores.
Of the requests that began after the pause, at most 9 timed out and 39 were refused, all in the first 0.5 s.

A third attempt followed the fixes of [B802](B802-reads-fail-after-stall.md) and [J35](J35-overloaded-origin-writes.md), either of which may have been the cause. It had four store threads of 0.5 ms, a fifth writes,
lanes and UDP, and a load average of 100.

| Requests/s and cores | Runs | Requests that began in the first 0.5 s after the pause | Later ones |
|---|---|---|---|
| 3,000 on ten | 2 | None failed | None failed |
| 6,000 on three | 4 | 91 to 372 timed out, and about 500 were refused | No failure for 3 s. Then at most 8 timeouts in 0.5 s, and bursts of refusals |
| The same, without a pause | 2 | | The same timeouts and bursts, at any time |

The first 0.5 s have a cause: the origin dates a request from when it reads it, so its backlog looks new and goes to the store first. The later failures need no pause.
The original load is outside the repository and was not repeated, so the issue stays listed.

`test_origin_drops_requests_that_have_timed_out_during_its_pause` is the expected failure for that cause. A fix needs the time of the switch in each forward, and a write in a lane has none.
