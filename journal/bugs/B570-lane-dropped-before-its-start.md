# B570: an agent that ended during a lane's set-up lost its first capsules

**Found** by an independent tester, with short-lived channels on two hosts whose agents were killed several times a second.
About one kill in 50 made a whole window of capsules time out. None of them had executed, and no answer was wrong.

**Cause.** A tenant writes into a lane as soon as it has the grant, but the gateway learns of that only by the `start` record.
It removed a lane without one within 20 ms of its link's end, and then refused the tenant's own relay. A slow tenant or a lost segment widens that window,
so this may also explain the timeouts in [remote-lanes.md](../remote-lanes.md#not-done).

**Fix.** Such a lane is kept as long as any other. Sending the capsules again after the refusal would be wrong, because the tenant
cannot tell whether the switch has read them.

**Test.** `GatewayTest.KeepsALaneWhoseFirstRelayEndsBeforeItsStart` failed without the fix. On real processes, one run each:
24 timeouts in 155 kills before, and none in 192 after.
