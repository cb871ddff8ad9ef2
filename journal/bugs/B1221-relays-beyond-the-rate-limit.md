# B1221: a switch dropped the relays of a closing endpoint at a low rate limit

**Found by** a tester of the clients.

**Symptom.** At 5,000 packets/s, an endpoint replied to 2,500 deferred forwards and was closed. Over 1,100 capsules of a client behind a NAT timed out.

**Cause.** A lane that ends sends its held replies by UDP at once, with a relay for each ([B1105](B1105-closed-endpoint-loses-replies-behind-nat.md)). Relays share a bucket of 1,000, and a lane's client does not retransmit.

**Fix.** Each forward in a lane pays for one relay beyond that bucket, up to 65,535 for an allocation. The forward has passed the rate limit, and a relay is no larger than its request.

**Rejected.** The endpoint drains its replies through the lane before it closes. Its destructor would block, and a lane that the switch ends would still lose them.

**Test.** `RateLimitTest.EachForwardAllowsOneRelayBeyondTheRateLimit`.

**Cost.** One comparison for each forward in a lane. A tenant that has saved its credits can send that many more relays once.
