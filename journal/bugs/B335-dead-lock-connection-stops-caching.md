# B335: a dead lock connection stopped caching after a clean restart

**Found by** the independent reviewer of K2's fix, which caused it.

**Symptom.** A network outage left the front end's lock connection open at the origin. After a clean restart 30 minutes later,
the front end had no hit while an older idle connection from its host existed. No answer was wrong. The outage's other dead
connections are such connections, and so are those that a reboot of the host leaves.

**Cause.** The dead connection's expired mark looks like that of a paused predecessor, whose write can arrive at any time.
K2's fix removed the limit of 20 minutes on that wait.

**Fix.** memcached cannot close another client's connection, but TCP can. For each suspected connection from its own IP whose port
it can bind, the front end sends a SYN from that port. The origin answers with an ACK, and the host with a reset. A paused
process keeps its ports, so its connections stay. Another front end's dead mark stays too while a possible writer is connected,
because a second successor needs it.

**Rejected.** Resetting the lock connection when it is abandoned: the outage loses the reset, whereas a FIN is retransmitted for a while.

**Limit.** Behind address translation the front end does not own the port that the origin shows. The origin's keepalive then ends the connection.

**Test.** In `tests/faults/test_memcached_takeover.py`, `test_clean_restart_caches_after_an_earlier_outage` and
`test_successor_caches_after_a_kill_that_the_origin_has_not_seen` fail without the fix. The test after them shows that a needed mark stays.

**Cost.** A `bind` every 0.6 s for each connection from the front end's host that is older than its lock.
