# B73: binary clients used up the origin's connections

**Found by.** The independent tester of the proxies.

**Symptom.** With 1,010 binary clients some were disconnected, and after a 3 s pause of the origin the front end
served nobody.

**Cause.** Each binary client kept a connection to the origin. The lock could not connect again, and without the
lock no request ended.

**Fix.** `ConnectionPool` lends a connection for one batch. All pools use at most half of the origin's limit, and
further batches wait.

**Test.** `test_serves_more_binary_clients_than_the_origin_accepts_across_a_pause` in
`tests/faults/test_memcached_connections.py` fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** Clients that do not receive keep their lent connection. With default options, about 125 of them on one
worker make its other binary clients wait.
