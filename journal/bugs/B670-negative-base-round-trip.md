# B670: a tenant's process ended with a division by zero in its credits

**Found by** `capsule bench` with 175 processes on overloaded cores: one process got `SIGFPE` in `Credits::Grow`.

**Cause.** At the minimum of credits, the base round trip follows the measured delay. That delay excludes the time since the caller's previous poll, so it is negative
for a caller that polls rarely. A negative base made every reply look queued, and one between -10 and -20 ms made a divisor zero.

**Fix.** The base follows the delay only upward. Only a measured round trip lowers it.

**Test.** `CreditsTest.RarePollsDoNotLowerTheBaseRoundTrip`.
