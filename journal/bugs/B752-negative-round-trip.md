# B752: a client that was 10 ms late died with SIGFPE

**Found by** a tester of the data path on one host. A client that worked for 10 to 19 ms between `Poller::Wait` and `Channel::Poll` died within 2 s while an endpoint was being reopened.

**Cause.** A poll uses the time of the poller's scan. A capsule that got `needs_udp` was written again with a fresh clock, and its reply was read in the same pass, so its round trip was
negative. It became the base round trip, and between -20 and -10 ms the divisor `1 + base / 10 ms` in `Credits::Grow` was 0.

**Fix.** `Credits::RecordReply` takes a negative round trip as no evidence. Clamping it to 0 was rejected: the base is a minimum, so an idle distant path would then have looked congested.
Reading the clock in each poll was rejected for its cost, and would not cover a thread that is descheduled inside the poll.

The library's other divisions by a measured value have a guard or a positive lower bound, or are in floating point. `Credits` has two more: by a reply count that was just tested, and by an interval of at least 1 ms.

**Test.** `CreditsTest.NegativeRoundTripIsNoBaseRoundTrip`. The tester's script now gets 12 million replies in 95 s.

**Cost.** One comparison for each reply.
