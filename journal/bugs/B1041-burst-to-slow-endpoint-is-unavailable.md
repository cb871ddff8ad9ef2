# B1041: half of a burst of forwards to a slow endpoint ended as `unavailable`

**Found by** a tester of the library, as a regression of the fix of B960. Six channels sent 3,000 forwards each through lanes to an endpoint that served 5,000/s.

**Cause.** A channel took the `busy` of a full endpoint for that of a paused allocation, and parked the capsule with its timeout running.
The reply to a repeated attempt is no sample for the credits, so the endpoint looked dead, and the credits doubled until the whole burst was parked.

**Fix.** That refusal has the endpoint flag. The channel cancels the attempt, holds the capsule like one without a credit, and lowers the credits to the capsules in flight.
Each reply for the allocation restarts the timeout, so a channel that gets none still fails its capsules.

**Tests.** `LaneChannelTest.CapsulesWaitForAFullEndpointWhileItAnswersOthers` and `CapsulesForAFullEndpointExpireIfItAnswersNone`.

**Cost.** The wait of B901 now also applies to refused capsules. Channels get no equal shares of a full endpoint, so in a lasting overload one can go without a reply for a timeout.
