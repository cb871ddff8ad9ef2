# B408: a shared port kept a front end from ending its dead lock connection

**Found by** the developer of the connectors. `test_clean_restart_caches_after_an_earlier_outage` failed once in about 180 runs.

**Symptom.** As in [B335](B335-dead-lock-connection-stops-caching.md): after an outage and a clean restart, the front end cached nothing.

**Cause.** The reset of a half-open connection binds that connection's port. Linux gives one port to connections with different peers, and `bind`
fails while any of them exists, also in `TIME_WAIT`. Sharing the port on purpose gives the symptom in every run. The failed run left no list
of sockets, so it is only likely that it had this cause.

**Wrong guess.** The restart itself, or the third fix of B204: 2,100 restarts without an outage all cached.

**Fix.** If `bind` fails, the socket connects with `IP_LOCAL_PORT_RANGE` set to that port, which conflicts only with a connection to the same peer.

**Limit.** Linux before 6.3 lacks the option, and behaves as before.

**Test.** The case `True` of that test in `tests/faults/test_memcached_takeover.py` fails without the fix.

**Cost.** A local client of the origin whose port is outside the ephemeral range causes about 12 empty connections to the origin.

`TcpStreamTest.ResetsAConnectionWhosePortIsSharedOnAnOlderKernel` is the expected failure for the limit. A seccomp filter hides the option.
