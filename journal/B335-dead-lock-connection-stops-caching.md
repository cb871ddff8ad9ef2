# B335: a dead lock connection stops caching after a clean restart (open)

**Found by** the independent reviewer of K2's fix, which caused it.

**Symptom.** A network outage left the front end's lock connection open at the origin. After a clean restart 30 minutes later,
the front end had no hit while an older idle connection from its host existed. No answer was wrong.

**Cause.** The dead connection's expired mark looks like that of a paused predecessor, whose write can arrive at any time.
K2's fix removed the limit of 20 minutes on that wait. It stays, because the old bug was a stale read. No fix has been tried.

**Test.** `test_clean_restart_caches_after_an_earlier_outage` in `tests/faults/test_memcached_takeover.py` is the expected failure.
