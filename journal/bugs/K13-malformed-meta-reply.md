# K13: a malformed reply to a meta get hung a worker

**Found by.** memcached's own test suite, in an earlier round.

**Symptom.** While the origin lacked the memory to load items from disk, every client of one worker waited for ever.

**Cause.** memcached 1.6.18 then sends `VA SIZE` without the data. The front end took the following replies for that
data.

**Fix.** Fills no longer ask a meta get for the value ([B32](B32-value-of-another-key.md)). A client's own `mg KEY
v` had the same effect, so with extstore it uses a connection that is not shared. That client alone waits, as it
would at memcached, and is disconnected after 10 s.

**Test.** `test_value_that_the_origin_cannot_load_delays_no_other_client` in
`tests/faults/test_memcached_replies.py`. Its `mg` case fails on f9d3b18; its `get` case passed there. The
reproduction script and its control exit with 0.

**Cost.** With extstore, meta gets of different clients share no round trip.
