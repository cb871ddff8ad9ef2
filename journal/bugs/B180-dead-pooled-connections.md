# B180: idle connections disconnected clients after a reboot of the origin

**Found by.** The reviewer of the services.

**Symptom.** 50 of 120 new binary clients were disconnected, long after the origin had returned.

**Cause.** The pool of [B73](B73-binary-clients-deadlock.md) kept connections whose other end was gone. Each cost
one client.

**Fix.** A connection that has been idle since before the lock last lapsed connects again before it sends. That
covers the shared connections too.

**Test.** `test_idle_connections_are_not_used_after_a_reboot_of_the_origin` in
`tests/faults/test_memcached_connections.py` fails without the fix. The reviewer's script and its control exit with
0.

**Cost.** None.
