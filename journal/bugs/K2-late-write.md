# K2: a late write of a replaced front end

**Found by.** Known from [the design of the lock](../memcached-front-end.md#a-second-front-end), and reproduced by an
independent tester.

**Symptom.** A write that a cut-off front end had sent reached the origin after its successor had cached the key. It
was acknowledged, and the successor served the old value.

**Cause.** The lease was checked only before sending, and memcached can neither fence nor close another connection.

**Fix.** Replies are passed on only while the lock is held, so a write that lands after a takeover is never
acknowledged. That alone keeps the promise about completed writes. To make the late write visible too, the successor
suspects every connection that the origin had at the takeover, and checks them with `stats conns` before each
extension of its lease. A command, a change of state or the end of one discards the cache. A connection of its own
that failed with unanswered requests is reset and suspected as well.

A check shows a write only afterwards, so two more measures close that gap. Connections to the origin are set to reset on
close, so the kernel discards the writes of a killed front end. And a front end that is paused or cut off leaves an expired mark. The successor
then caches nothing while a connection from that host remains.
At first that ended after the 20 minutes in which Linux retransmits, but a paused process or host can send later still.

A connection stops being suspected after 2 minutes of activity in total, so that a monitor cannot disable the cache for good.

**Still open.** The write is invisible until the next check, 0.1 s and at most 1 s later, if the lock's connection ended while a TCP
proxy or a selective loss held the write.

**Why that stays.** A hit involves no message to the origin. So a successor is exact only if it serves no hit while a write can arrive,
or if the write is harmless.

- It cannot be made harmless. memcached has no command that closes or fences another connection, and a command can be conditional only on its
  own item, which `set`, `incr` and `flush_all` cannot be without changing their results.
- It cannot be foreseen. The proxy can hold a connection's bytes from any point on, including the first. memcached then shows a
  connection from the proxy's address that has sent nothing, exactly as for an idle client of that proxy. The two cases give the same
  answers to `stats conns` for as long as the proxy chooses.

A successor that is exact in the first case thus serves no hit in the second: an idle connection that is older than the lock would disable the
cache for good. Only a persistent record that the predecessor ended uncleanly could narrow that to takeovers after a crash. memcached has no place
for one that clients cannot see, evict or flush. The write is never acknowledged, so no read misses a completed write.

**Failed attempt.** The suspects were first listed just after a renewal, when the lock's own connection sometimes
shows no mark. It was then suspected, and one test run saw no hit for 30 s. They now come from the list before the
renewal.

**Test.** `test_late_write_of_a_replaced_front_end_is_noticed_and_not_acknowledged` in
`tests/faults/test_memcached_coherence.py` reads at once after the late write. Without the last two measures, both cases with a killed sender failed. The reproduction
script and its control exit with 0. The test of a paused front end in `tests/faults/test_memcached_takeover.py` advances the origin's
clock by an hour, and fails with the limit of 20 minutes.

**Cost.** After a takeover from a host that is off or cut off, the origin takes every read until its TCP keepalive has
ended that host's connections, about 2 hours by default. An idle client on that host prolongs it until it reconnects. Replies wait while the lease has lapsed. Each command of a direct connection that is older than the lock
discards the cache and stops fills for about 3 s.
