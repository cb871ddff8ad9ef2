# B1306, B1307: a slow endpoint beside a fast one is flooded (open)

**Found by** the tester who read the fix of [B1227](B1227-dead-endpoint-holds-the-credits.md).

**Symptom.** One allocation sends a burst to two endpoints. The slow one gets 500 forwards and needs 5 ms for each. Its forwards time out; no answer is wrong.

| ID | Trigger | Before B1227's fix | Now |
|---|---|---|---|
| B1306 | One forward in eight is for the fast endpoint, and the slow one takes 100 ms for its first | No timeout in 9 rounds | About 313 in 8 of 9 rounds |
| B1306 | The same, with 150 ms for its third | None in 10 rounds | Timeouts in 4 of 10 rounds |
| | The same, without a stall | | None in 4 rounds |
| B1307 | The fast endpoint gets a third as many forwards, or more; no stall | As now | 257 to 307 in every round |
| | It gets a twentieth as many | | None |

**Cause of B1306.** It is a regression of B1227's fix, 8c45c949. At the start of the burst, only the fast endpoint's round trips are known.
`SilentEndpointDetector` therefore takes 50 ms of silence for a dead endpoint, and `Credits::Grow` doubles the credits in each interval.
This widens B1123, in which the same stall floods an allocation's only endpoint, with or without that fix.

**Cause of B1307.** It is older than that fix. The credits belong to the allocation, and `Credits::Grow` adds one for each reply of any endpoint.

**Not fixed.** No fix was tried. For 50 ms a stall looks like a dead endpoint, so we know no safe fix of B1306. B1307 needs credits for each endpoint.

B1227's fix is kept, because the old bug was worse. It needed only a dead backend, and 8 to 92% of the packets for the healthy backends then failed under steady load.
B1306 needs a slow endpoint, a burst and a stall at its start.

**Tests.** The expected failures are `StallOfASlowEndpointBesideAFastOneTimesOutNoForward` and `RepliesOfAFastEndpointDoNotFloodASlowOne` in `SilentEndpointTest`, with a simulated clock.
In each, 300 forwards time out, and none without the trigger.
