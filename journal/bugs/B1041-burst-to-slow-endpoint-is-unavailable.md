# B1041: half of a burst of forwards to a slow endpoint ended as `unavailable`

**Found by** a tester of the library, as a regression of the fix of B960. Six channels sent 3,000 forwards each through lanes to an endpoint that served 5,000/s.

**Cause.** A channel took the `busy` of a full endpoint for that of a paused allocation, and parked the capsule with its timeout running.
The reply to a repeated attempt is no sample for the credits, so the endpoint looked dead, and the credits doubled until the whole burst was parked.

**Fix.** That refusal has the endpoint flag. The channel cancels the attempt, holds the capsule like one without a credit, and lowers the credits to the capsules in flight.
Each reply for the allocation restarts the timeout, so a channel that gets none still fails its capsules.

**Tests.** `LaneChannelTest.CapsulesWaitForAFullEndpointWhileItAnswersOthers` and `CapsulesForAFullEndpointExpireIfItAnswersNone`.

**Cost.** The wait of B901 now also applies to refused capsules. Channels get no equal shares of a full endpoint, so in a lasting overload one can go without a reply for a timeout.

## An endpoint on the switch's host

There 1 of 8 bursts still failed, and with 16 channels every one did: over 90% of the capsules timed out or were `unavailable`.

**Cause.** An endpoint takes a quarter of its ring in one poll, which was 25 ms of work. After 20 ms without a read the switch took it for stopped, and answered `needs_udp`.
UDP has no backpressure from an endpoint, so the channels flooded its socket.

**Fix.** Every endpoint gets the 500 ms that one on another host had. The 20 ms had also bounded the wait of a channel's lane, which has had its own limit since B960.
With 16 channels no capsule failed in six local bursts, with payloads of 0 and 500 bytes, nor in two remote ones.

**Test.** `PipelineLaneTest.WaitsForAFullEndpointOnlyWhileItReads` required the fallback after 20 ms. It now requires `busy` after 100 ms, and the fallback after the timeout.

**Cost.** A local endpoint that stops with a full ring holds up its allocation's capsules that may forward for 500 ms, once, instead of 20 ms.
On plain UDP, 16 such channels still flood an endpoint, as in 0.3.0: see the limits of [credits](../credits.md).

**B1176.** A tester of that fix found that one overloaded local endpoint made a third of the capsules for the allocation's healthy endpoint fail. One of several local endpoints has the 20 ms again,
so B1041 remains for those. The test is `EndpointStallTest`.
