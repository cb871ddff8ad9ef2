# B531: timeouts continue after a cache origin's pause

**Open, and not diagnosed.** An independent load with `ServeConcurrently`, a store of 0.5 ms and three busy cores paused the origin for 5 s. In four of four runs,
requests timed out for 2 to 4 s after it had resumed. No answer was wrong. In shorter runs it recovered within 1 s, and release 0.2.1
within 3 s, so starved cores are the likely cause.
