# B882, B883: capsules that had not left the host timed out

**Found by** the author of the fix of B769, as its known rest. An agent was stopped, and its tenant polled later than its timeout (B882), or sent after the switch had forgotten the lane (B883).

**Cause.** Each step of a change of relay waits for a poll, and that wait counted toward the timeout (B882). The position of the unsent frames was final only once the agent had ended, because a stalled one could still send them (B883).

**Fix.** After a step of such a change, the time since the last check of the timeouts does not count. A relay publishes its position by an atomic exchange, and a tenant that gives the lane up exchanges it for a mark.
Exactly one of them then owns each frame. The switch's refusal was rejected as evidence, because a rate limit gives the same one.

**Tests.** `test_capsules_that_a_stalled_agent_has_not_sent_are_answered` and `LinkTest.SendsNoFrameThatItsTenantHasRevoked`.

**Cost.** A locked instruction for each run of frames, on a cache line of its own. On one thread, a run of one frame took 29.1 to 29.8 ns before and 29.5 to 29.7 after.
