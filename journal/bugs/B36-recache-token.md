# B36: a plain get took the recache token

**Found by.** The independent tester of the proxies.

**Symptom.** After `md KEY I` and one `get`, no client's meta get received `W`, so the item was never recomputed.

**Cause.** A fill needs the item's lifetime, only a meta get returns it unambiguously, and any meta get of a stale
item takes the token.

**Fix.** The front end records the keys of `md I` and `ms I`, and does not fill them until a client's meta get or
store has passed. If a fill wins a token anyway, as after a restart, it returns it with `md KEY I C<cas>` and reads
the item again before it answers.

**Test.** `test_plain_get_leaves_the_recache_token` in `tests/faults/test_memcached_replies.py` fails on f9d3b18,
with and without a restart. The reproduction script and its control exit with 0.

**Cost.** 1 MiB for the table. Returning a token changes the item's cas value, and a front end that is killed
between the two commands loses it.
