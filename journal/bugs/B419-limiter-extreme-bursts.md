# B419: the tutorial's limiter treated extreme bursts as 1

**Found by** a test with the bursts that users write for "blocked" and "unlimited".

**Cause.** `burst - 1` saturated at 0, and its product with the interval and the sum with the time wrapped around.

**Fix.** A burst of 0 is refused before the meter. The burst is capped by a division, because there is no saturating multiplication. Saturating the limit
at 2^64 - 1 would be wrong: the meter saturates there too, so a burst of 2 with a huge interval would allow everything. The cap is one lower.

**Test.** `RateLimiterTest.AllowsTheBurstAlsoAtItsExtremes`.
