# B560: a pause of a slow endpoint flooded it

**Found by** `tests/faults/balancer/test_slow_endpoint.py` on a loaded machine: 1,427 of 2,000 forwards timed out, once.

**Cause,** by reading. An endpoint without a reply for 50 ms counted as dead, and the [credits](../credits.md) then doubled every 10 ms. A pause of 100 ms thus released every held capsule to an endpoint that
serves 200 a second.

**Options.** A longer silence for all would hold up a cache's hits when its origin dies. A multiple of the round trip would do that for a distant origin. Chosen: four times the duration in which the endpoint's
recent rate drains the capsules in flight, between 50 ms and half the timeout. It takes the faster of two intervals, because an endpoint that dies has few replies in its last.

**Limit.** A pause in the first two intervals of a burst still floods the endpoint.

**Test.** `CreditsTest.PauseOfASlowEndpointDoesNotFloodIt`, and `DeathOfAFastEndpointHoldsUpCapsulesBriefly` for the other side.
