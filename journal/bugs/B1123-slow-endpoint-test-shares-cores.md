# B1123: a test of a slow endpoint needed its endpoint to get a core within 50 ms

**Found by** a repeat with 13 tests on four cores: in `test_slow_endpoint_slows_down_a_program_that_may_also_reply`, 202 of 2,000 forwards timed out.

**Cause.** Until a channel has measured an endpoint's rate, 50 ms of silence mean that it is dead, and the credits double (docs/client.md). Stopping the endpoint for 80 ms
within the first 15 ms of the burst caused 80 to 332 timeouts. A stop of 40 ms caused none, nor did one of 300 ms later on.

**Fix.** The test gets cores of its own, as the two other tests of that endpoint have. Its workload and assertions are unchanged.

**Measured.** With 30 copies on 14 cores of a busy machine it failed 27 of 30 runs, with as few as 1 timeout, so stalls at the start may not be the only cause.
With 10 copies it failed none of 10, and with four cores each none of 24. The library is unchanged: a slow endpoint on an overloaded host can still cause timeouts.

**Expected failure.** `BacklogLimitTest.StallOfASlowEndpointAtTheStartOfTheFirstBurstTimesOutNoForward` has the credits on a simulated path. As with processes, a stall of 80 ms causes timeouts, and one of 40 ms none.
