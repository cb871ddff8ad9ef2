# B881, B901: a backlog outlasted its timeout instead of being refused (B901 partly fixed)

**Found by** the authors of the paced links and of the credits. On a path that carries 100 capsules/s, a sender with 250 pending ones got no reply at all (B881).
Forwards for such an endpoint waited in the channel for 2.5 timeouts (B901).

**Cause.** Credits spare a sender with at most 256 pending capsules or with a constant backlog, and never fall below 32. None of those counts follows the path.

**Fix.** `BacklogLimit` bounds a flow's pending capsules by what its path delivers in half a timeout. Programs rely on `Submit` below 256, so it starts only on one of these:

| Evidence | Limit |
|---|---|
| A capsule times out, after replies that waited for over half of the timeout | From the rate of those replies |
| For half a timeout, capsules time out unread while the switch answers earlier ones | Halved, because only expired capsules pass and the rate is unknown |
| Capsules have waited for credits for a timeout, and more are waiting than were answered in it | From the rate of that period |

**What failed.**

- A smoothed rate. It remembered the fast path before the collapse, so the limit was far too high.
- Counting a stall as a slow period, and limiting the credits too. After the stall of B964 that raised the longest wait from 1.3 to 3 s.

**Tests.** `BacklogLimitTest`, on a simulated path, and `SlowPathTest.SmallBacklogIsRefusedOnceItTimesOutBehindLateReplies`.

**Cost.** One more comparison in `Submit`. The capsules that were accepted before the evidence still time out or wait.

**Still open (B901).** A first burst is submitted before any reply shows the endpoint's rate. Refusing it breaks programs that send thousands to a fast endpoint before their first `Poll`,
and expiring it brings back K17 and B1041. So it waits for as long as replies arrive.

**B1175.** A tester of this fix found that the limit never ended if the endpoint deferred its replies: only a measured delay raised it, and each refusal renewed it. After an overload of 4 s, `Submit` refused
over 75% of a healthy load for good. Deferred replies now raise it too. The test is `DeferredRepliesRaiseTheLimit`.
