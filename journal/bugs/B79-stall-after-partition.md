# B79: the front end stalled after a partition had healed

**Found by.** The independent tester of the proxies.

**Symptom.** After a 30 s partition from the origin, no write was served for 24 s.

**Cause.** The shared connections waited for TCP's next retransmission.

**Fix.** A connection with requests is closed once it has received no segment for 10 s, provided that the origin has
answered the lock for the last 2 s.

**Rejected.** `TCP_USER_TIMEOUT` also fires on a zero window, so it would disconnect the clients of a paused origin,
which are promised to wait.

**Test.** `test_replaces_a_connection_whose_packets_are_lost` in `tests/faults/test_memcached_connections.py` fails
on f9d3b18. The reproduction script and its control exit with 0. The script measured 5.3 s.

**Cost.** Clients with a request on such a connection get an error instead of a late reply.
