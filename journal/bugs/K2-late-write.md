# K2: a late write of a replaced front end

**Found by.** Known from [the design of the lock](../memcached-front-end.md#a-second-front-end), and reproduced by an
independent tester.

**Symptom.** A write that a cut-off front end had sent reached the origin after its successor had cached the key. It
was acknowledged, and the successor served the old value.

**Cause.** The lease was checked only before sending, and memcached can neither fence nor close another connection.

**Fix.** Replies are passed on only while the lock is held, so a write that lands after a takeover is never acknowledged. And nothing is cached while
the origin lists a connection that predates the lock, or one of the front end's own that failed with unanswered writes. When the last one ends, pending
fills are discarded. `stats capsule` names them.

**What that replaced** (last in 4acd51a). The monitor tried to keep caching beside such connections. It discarded the cache when one showed activity, cached nothing
only beside those of a host with an expired mark, and pardoned one after 2 minutes of activity. Each rule answered the failure of the one before, and a
write that a TCP proxy held stayed invisible for up to 1 s. No rule can do better: memcached shows a connection whose bytes are held
exactly like an idle one, and has no command that fences or closes it.

**A trap of the simple rule.** Behind address translation, a front end that takes the lock again after a pause cannot recognize its own workers'
connections. The pardon had hidden that. Workers now close each idle socket that predates the lock, and so wake four times a second.

**Failed attempt.** The suspects were first listed just after a renewal, when the lock's own connection sometimes
shows no mark. It was then suspected, and one test run saw no hit for 30 s. They now come from the list before the
renewal.

**Tests.** `test_write_that_outlives_the_connection_of_its_lock_is_noticed_at_once` fails without the fix. The test of a clean restart no longer holds an idle
foreign connection, because caching beside one is withdrawn.

**Cost.** A monitor's open connection disables caching until it reconnects. After a takeover from a host that is off, the origin takes every read until
its TCP keepalive has ended that host's connections, about 2 hours by default.
