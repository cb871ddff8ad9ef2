# B1227: a dead endpoint holds an allocation's credits (mostly fixed)

**Found by** a tester of the clients.

**Symptom.** One of a balancer's backends was killed and stayed in the pool. Under steady load, 8 to 92% of the packets for the healthy backends failed. So did up to 36% of a cache's hits beside a dead origin. 0.3.0 only delayed them.

**Cause.** A capsule for the dead endpoint holds its credit for a timeout.

- Each healthy reply added one credit and counted as a sign of life, so the doubling for silent endpoints began after 500 ms or never. The limit on held capsules, which is newer than 0.3.0, refused the rest.
- On a remote path, an overdue capsule in an interval without replies counted as a starved link and left 32 credits. The dead endpoint took those, and no silence ends the congestion of a remote path.

**Fix.** `SilentEndpointDetector` follows the capsules that were in flight at the end of one interval. An endpoint is silent if at least half of them, and 16, stay unanswered for 50 ms and four round trips, although a later capsule has been answered.
A queue answers its oldest capsules first, so it never meets that condition. While a detection lasts, used-up credits double in each interval, and an overdue capsule is no congestion. In a congestion, each detection adds the unanswered capsules to the credits once.

| Client, packets/s, dead share | Healthy packets that failed before | After |
|---|---|---|
| C++, 20,000, 1/2 | 27 to 36% | None in 8 of 9 periods of 3 s, where the slowest took 69 ms, and 13% in one |
| C++, 4,000, 3/4 | 37 to 59% | None; 59 ms |
| asyncio on another host, 4,000, 1/2 | 57 to 83% in 3 of 6 periods | None in 2 periods; also at a round trip of 20 ms, and through an agent |
| asyncio on another host, 2,100, 19/20 | 76 to 92% | None in 4 periods, and in 2 through an agent |
| A cache's hits, 4,100, 40/41 | 0 to 36% in each period | None in 8 of 9 periods of 5 s, and 99% in one |

**Tried.**

- Prompt replies do not postpone the doubling. That floods a slow endpoint after a pause, and leaves the second cause.
- Only a timeout is ignored during a detection, and not an unread capsule. After a pause of the caller of 110 ms, the cache's hits then still failed for 1 to 2 s.
- A detection changes nothing in a congestion. In the simulation, a remote path with a dead share of 9/10 then refused for over 6 s instead of 1 s.

**Costs.** One more comparison for each reply; not timed. No run between machines was made. Capsules that the network has lost for good can also cause a detection, as can a slow endpoint beside a fast one until its first reply.
A starved link is then recognized a timeout after the last reply, instead of a path timeout.
The fix caused [B1306](B1306-B1307-slow-endpoint-beside-a-fast-one.md): a slow endpoint beside a fast one is flooded after a stall of 100 ms at the start of a burst.

**Open.** The detection needs a reply to a later capsule, and so a free credit.

- In a congestion of a remote path, the dead endpoint holds all credits for a timeout, or for several if it gets over 95% of the capsules. This probably explains the cache's failed period.
- If the healthy replies end within two intervals, the doubling still starts after half of the timeout. In the simulation, that refused capsules in 8 of 150 runs at 20,000/s, and in none of 300 at 1,000 and 4,000/s. The C++ client's failed period, with a wait of 524 ms, fits this.

**Tests.** `SilentEndpointTest`. Each of the three effects of a detection has a test that fails without it. `CongestionEndsBeforeTheCapsulesOfADeadEndpointTimeOut` is the expected failure.

The helper of `PauseOfASlowEndpointDoesNotFloodIt` gave every reply a round trip of 5 ms while 64 older capsules waited, which is the pattern of a dead endpoint. Its replies now belong to the burst.
The expected durations are the same, and the test still fails if `kSilentDrainCount` is 0.

**Second reading.** A tester who did not write that helper, `MeasureToleratedSilence`, read it and found it as strict: it still expects exactly 500 ms and 50 ms.
The old input is impossible for an endpoint that answers in order. It is possible for an overloaded cache origin, which answers the newest first, and that case is no longer covered.
In four overloads of a real origin, about as many reads failed before and after the fix.
