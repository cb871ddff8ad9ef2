# B169: the front end answered nothing with a slow origin

**Found by.** The reviewer of the services.

**Symptom.** With a round trip of over 0.25 s, no request was answered.

**Cause.** The checks of [K2](K2-late-write.md) and [B34](B34-forgotten-delayed-flush.md) added three round trips to
a renewal, so the 1 s lease had ended when it was granted.

**Fix.** All their requests are sent together, before the renewal's own.

**Test.** `test_serves_with_a_distant_origin` in `tests/faults/test_memcached_connections.py` fails without the fix.
The reviewer's script and its control exit with 0.

**Cost.** While there is a suspect, each renewal reads the settings too.
