# B1105: an endpoint that was closed lost its replies to clients behind a NAT

**Found by** a tester of the clients. An endpoint replied to 2,500 forwards from a lane and was destroyed. The 280 replies that fit its ring arrived, and the others timed out.

**Cause.** A reply that could not use its lane went straight to the client. A client on UDP asks for a relay when it retransmits, but one on a lane never retransmits.

**Fix.** Every such reply also goes through the lane's switch: when the lane ends, when the switch returns the reply, and when the lane is gone before the reply.

**Test.** `LaneEndpointTest.RepliesThatLeaveALaneAreAlsoRelayedByItsSwitch`.

**Cost.** Those replies are sent twice. Neither copy is repeated, and relays count toward the tenant's limit for them.
