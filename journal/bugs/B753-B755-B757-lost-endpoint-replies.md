# B753, B755 and B757: an endpoint's lane lost replies that UDP delivers

**Found by** a tester of the data path on one host.

| Bug | Trigger | Lost |
|---|---|---|
| B753 | An endpoint replies, flushes, and then removes the allocation or closes, while its client is busy | 65 of 400 |
| B757 | An endpoint replies into the lane of a former switch that has died | All 100 |
| B755 | An endpoint answers 30,000 deferred forwards at once, while its client is busy | 6,700 |

**Cause.** Only a close frame made an endpoint look at the replies that were still in its lane. The three other ends of a lane dropped them, with those that the switch had returned.
And beyond 16,384 held replies, further ones went by UDP in one burst, which overflowed the client's socket.

**Fix.** Every end without a close frame goes through `EndpointLanes::AbandonLane`. It sends the returned replies by UDP, and all that the switch has not released. A channel ignores a second copy.
That includes the replies that a dead relay had not taken (B771). Held replies are now limited to 256 MiB, twice the largest replies to a channel's 65,536 pending capsules.

To stop reading forwards at the limit was rejected: returned replies share their ring, and the switch reads no reply while that ring is full.

**Tests.** `LaneEndpointTest.LaneThatEndsWithoutACloseFrameLosesNoReply` and `RepliesWaitForRoomInTheRing`. The tester's four scripts get every reply.

**Cost.** The replies of an endpoint's last 5 ms, or of its last round trip on another host, may arrive twice and count in `duplicate_replies`. An endpoint whose clients have stopped can hold 256 MiB instead of 28 MiB.

**Limit.** Replies that are held when their lane ends go by UDP in one burst, so the client's socket buffer limits them, as on UDP.
