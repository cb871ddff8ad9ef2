# B964: at a long round trip the change to a tunnel outlasted the timeout (partly fixed)

**Found by** a tester of links. At a round trip of 100 ms TCP was dropped, the lanes stalled for 1.6 s, and 130 to 329 capsules timed out.

**Cause.** Fifteen round trips in sequence, all counted against a capsule's one timeout.

| Step | Before | Now |
|---|---|---|
| The monitor notices the last input | Up to 50 ms and 2 round trips | Up to 50 ms |
| Each of two further probes | At the next check after an answer | With the answer, at least 50 ms after the last |
| The tenant's relay tries TCP again | 75 ms and 4 round trips | Not after a broken link, whose probes have just shown that only UDP passes |
| The timeout | Ran | Restarts while the link is silent and the switch answers probes, as after a retransmission. Twice the timeout remains the bound |

At 100 ms the stall is now 1.25 s, and at 150 ms 1.8 s. No capsule timed out in two faults at each. `Submit` refused 12 to 35% of a test's capsules, as for any backlog of over 256.

**A first version** restarted the timeout when the link was declared broken. That takes seven round trips, so capsules timed out at 140 ms.

**Tests.** `LinkMonitorTest.EndsABusyLinkWithinSevenLongRoundTrips`, `LinkConnectorTest.AfterABrokenLinkTheTunnelComesFirstAndTcpFollowsIfItStaysSilent`,
`SlowPathTest.CapsuleOnASilentLinkGetsTwoTimeoutsWhileItsSwitchAnswersProbes` and `AttemptTest`.

**Cost.** A stalled link gets its first heartbeat and probe up to two round trips sooner. An idle one gets as many as before. A path that drops large packets uses a tunnel until its lanes return to TCP.

**Still open.** Ten round trips remain: the three probes in sequence tell a broken link from a stalled path, and a tunnel needs three. By that count they exceed twice the default timeout from about 180 ms on.
A client does not see the link of an endpoint, so there the bound is one timeout, or about 70 ms. The expected-failure test now has 250 ms.
