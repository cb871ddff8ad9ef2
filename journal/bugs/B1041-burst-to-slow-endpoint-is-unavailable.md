# B1041: half of a burst of forwards to a slow endpoint ended as `unavailable`

**Found by** a tester of the library, as a regression of the fix of B960. Six channels sent 3,000 forwards each through lanes to an endpoint that served 5,000/s.

**Cause.** A channel took the `busy` of a full endpoint for that of a paused allocation, and parked the capsule with its timeout running.
The reply to a repeated attempt is no sample for the credits, so the endpoint looked dead, and the credits doubled until the whole burst was parked.

**Fix.** That refusal has the endpoint flag. The channel cancels the attempt, holds the capsule like one without a credit, and lowers the credits to the capsules in flight.
Each reply for the allocation restarts the timeout, so a channel that gets none still fails its capsules.

**Tests.** `LaneChannelTest.CapsulesWaitForAFullEndpointWhileItAnswersOthers` and `CapsulesForAFullEndpointExpireIfItAnswersNone`.

**Cost.** The wait of B901 now also applies to refused capsules. Channels get no equal shares of a full endpoint, so in a lasting overload one can go without a reply for a timeout.

## An endpoint on the switch's host (open)

There 1 of 8 bursts still failed, and with 16 channels every one did: over 90% of the capsules timed out or were `unavailable`.

**Cause.** An endpoint takes a quarter of its ring in one poll, which was 25 ms of work. After 20 ms without a read the switch took it for stopped, and answered `needs_udp`.
UDP has no backpressure from an endpoint, so the channels flooded its socket.

**Attempt, undone** (ca17e08e). Every endpoint got the 500 ms that one on another host has. With 16 channels no capsule failed. But while one endpoint was overloaded, a tester lost a third of the capsules
for the allocation's healthy endpoint (B1176), and as many of those that the switch answers itself (B1178). Both pass with 20 ms, as release 0.3.0 has.
A fix must hold back only the capsules that do forward to the full endpoint, which the switch knows only after their execution.

`SlowEndpointTest.AnEndpointThatKeepsReadingItsLaneCausesNoUdp` is the expected failure. It has the cause, `needs_udp` for an endpoint that reads every 25 ms, and not the flood that follows.
