# B261: the limit on replaced tokens refused a working program

**Found by** a rerun of B94's script on a faster machine. It rotates a token 100 times with 5 s of grace, which 0.2.0 accepts.

**Cause.** The fix of B145 keeps every grace period, and allowed only 64.

**Fix.** The limit is 256, which covers a whole fleet's 40 changes/s on one allocation with that grace period.

**Test.** `TokenTest.AcceptsFiveSecondsOfRotationsAtTheChangeRateOfAFleet` failed without the fix. The script exits with 0.

**Cost.** A record can be 5 KiB longer, and a wrong token costs up to 256 comparisons.
