# B531: timeouts continue after a cache origin's pause

**Open, and not diagnosed.** An independent load with `ServeConcurrently`, a store of 0.5 ms and three busy cores paused the origin for 5 s. In four of four runs,
requests timed out for 2 to 4 s after it had resumed. No answer was wrong. In shorter runs it recovered within 1 s, and release 0.2.1
within 3 s, so starved cores are the likely cause.

A later attempt did not reproduce it. Six runs had 1,000 to 5,000 requests/s, a fifth of them writes, and 1 to 16 store threads, on lanes and on UDP, with a load average of 90 on 32 cores.
Of the requests that began after the pause, at most 9 timed out and 39 were refused, all in the first 0.5 s.
