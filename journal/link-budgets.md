# What one peer may cost a gateway

**Problem.** The gateway limited only links that had never had a lane, and read and scanned all links outside the scheduler (B715, B765, B766, B775). One tenant's records took 96% of
the packet thread in `test_records_without_frames_take_little_time`. The last commit with that gateway is 5569e67e.

| Option | Why not, or why |
|---|---|
| Charge each receive to the link's tenants in the scheduler | An agent's link has many tenants. A bystander would go into debt for its neighbor's 64 KiB, and every receive would visit all their accounts |
| Measure each link's time | Polling switches share cores, so one preemption would pause an honest link for milliseconds |
| One budget for each source IP | A process beside the agent could use it up, and so stop the agent's link |
| **Count work, and let frames pay for it** | Chosen |

The scheduler already limits frames, because a ring has room only for what the pipeline has read. So each frame that a link carries earns it four records and one receive, and an honest link
never runs out. The gateway looks at a link's lanes only when its budget is overdrawn. It then also ends any lane that has had more frames than its ring holds.

Only a link that is still overdrawn draws on its source's budget, in equal shares with the others of that source. New connections come out of the same budget. To close them
after `accept` would still take about 10 us each, and to stop accepting would delay every other source. A socket filter therefore drops that source's handshakes in the kernel.

A request for a lane costs the thread 20 us, so it is charged to its tenant. A ticket now contains a keyed hash of its tenant, and a made-up one costs two hashes.

A link without a frame for 50 ms leaves the scan, and asks for the doorbells of its lanes. The first forward after that costs one more system call.

**What remains.** Processes that share an IP address share its budget, so one of them can keep the others from opening new TCP connections. Their lanes then continue through tunnels, and new ones use UDP.
Each further source IP, and each further user ID at an agent, has a share of its own.
