# B212: the front end refused numbers that memcached accepts

**Found by** the independent tester of the clients. After `set key -0 0 12`, or a tab beside a number, it ran the value
as a command.

**Cause.** Its parser was stricter than the C library's, which memcached up to 1.6.39 uses.

**Fix.** For such an origin it parses numbers by the C library too.

**Failed attempt.** memcached 1.6.18 also takes a size of 2^32 + 1 for 1. Copying that broke a test that requires a
refusal. The refusal stays, because an origin that refused that size would run the data as commands on a shared
connection.

**Test.** `test_unusual_numbers_get_the_replies_of_the_origin` in `tests/faults/test_memcached_replies.py` failed
without the fix. The tester's script exits with 0.

**Cost.** None.
