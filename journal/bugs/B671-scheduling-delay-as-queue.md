# B671: credits took an endpoint's wait for its core for a queue

**Seen** with 700 processes that always yield, at 14.4 M/s: a p99 of 0.7 to 1 s, although no process was more than 15 ms late.

**Cause,** by reading. A forward takes one round of the core's processes to reach its endpoint, and its reply another to reach the channel. The credits excluded only the second.
They then shrank to 32 for each two rounds, which is far below a busy tenant's rate and shortens no round.

**Fix.** For an endpoint's reply, the part of the caller's poll interval beyond the target delay is excluded a second time. Excluding all of it raised the p99 of an overloaded switch from 3.0 to 3.9 ms.

**Limit.** An endpoint that runs much more rarely than its caller still looks like a queue. The 700 processes still have a p99 of 0.5 to 1 s at 14.4 M/s, so this was not the only cause.

**Test.** `CreditsTest.EndpointThatRunsAsRarelyAsItsCallerIsNoQueue`.
