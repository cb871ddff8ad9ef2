# K27: one cache read in 864 million got an error (not reproduced)

**Found by** the project's own [soak](../soak.md), at 400 changes/s.

**Likely cause.** A switch's late hit was taken for an origin's reply after a move. That was reproduced and fixed before 0.2.0, and
`ChannelTest.LateReplyOfAMovesSourceIsNotTakenForAnEndpointsReply` covers it. The soak's message lacked the outcome, so the link is an inference.

**Other paths, from reading.** [B208](B208-read-fails-with-lost-epoch.md) needs a lost epoch. An origin fails a read if its store fails, it was
replaced, or it has no lease and cannot renew it. A resize or a move causes none of these by itself.

**Attempt.** Two runs of 140 s with the overloaded workload in [soak.md](../soak.md), over UDP on four shared cores, with `rate = 400` and
`mix = { move = 2, grow = 1, shrink = 1 }`. They had 66,931 changes, 11 million capsules, and no faulted, malformed or wrong reply.
The origins declined 124 and 8 requests. The second run logged them: all were writes, aborted because the origin's channel was full.
