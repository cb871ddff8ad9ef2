# K2: a late write of a replaced front end

**Found by.** Known from [the design of the lock](memcached-front-end.md#a-second-front-end), and reproduced by an
independent tester.

**Symptom.** A write that a cut-off front end had sent reached the origin after its successor had cached the key. It
was acknowledged, and the successor served the old value.

**Cause.** The lease was checked only before sending, and memcached can neither fence nor close another connection.

**Fix.** Replies are passed on only while the lock is held, so a write that lands after a takeover is never
acknowledged. That alone keeps the promise about completed writes. To make the late write visible too, the successor
suspects every connection that the origin had at the takeover, and checks them with `stats conns` before each
extension of its lease. A command, a change of state or the end of one discards the cache. A connection of its own
that failed with unanswered requests is reset and suspected as well.

An unacknowledged write can still be invisible until the next check: 0.1 s, at most the 1 s lease. A connection
stops being suspected after 2 minutes of activity in total, so that a monitor cannot disable the cache for good.

**Rejected.** No caching while any such connection exists would be exact, but a powered-off host leaves its
connections for hours.

**Failed attempt.** The suspects were first listed just after a renewal, when the lock's own connection sometimes
shows no mark. It was then suspected, and one test run saw no hit for 30 s. They now come from the list before the
renewal.

**Test.** `test_late_write_of_a_replaced_front_end_is_noticed_and_not_acknowledged` in
`tests/faults/test_memcached_coherence.py` fails on f9d3b18, with a live and a killed sender. The reproduction
script and its control exit with 0.

**Cost.** Replies wait while the lease has lapsed. Each command of a direct connection that is older than the lock
discards the cache and stops fills for about 3 s.
