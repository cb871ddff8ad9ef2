# B171: a half-closed client lost its replies

**Found by.** The reviewer of the services.

**Symptom.** After a 2 s pause of the origin its commands ran, and it got no reply.

**Cause.** The origin answered and closed, because of [B74](B74-closed-clients-leak.md). The lease had lapsed, and
waiting replies on a closed connection were taken for a failure.

**Fix.** They wait up to 10 s for the lock.

**Test.** `test_half_closed_client_gets_its_reply_after_a_pause_of_the_origin` in
`tests/faults/test_memcached_connections.py` fails without the fix. The reviewer's script and its control exit with
0.

**Cost.** None.
