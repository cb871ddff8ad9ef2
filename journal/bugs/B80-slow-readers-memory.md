# B80: clients that did not receive held 128 items each

**Found by.** The independent tester of the proxies.

**Symptom.** Twelve clients added 1.5 GiB to the front end.

**Cause.** A shared connection cannot wait for one client, and a batch was limited by its number of keys only.

**Fix.** A batch keeps 1 MiB and one more item. Further items are dropped and read again when the client has room,
and the next batch's size follows the item size. `gat` and `mg` cannot be repeated, so `gat` reads one key at a
time, and a pipeline of over two `mg KEY v` takes a connection that can wait.

**Test.** `test_clients_that_do_not_receive_hold_little_memory` in `tests/faults/test_memcached_replies.py` fails on
f9d3b18, for `get` and for `mg`. The reproduction script and its control exit with 0. The script measured 42 MiB.

**Cost.** A `get` of over 1 MiB takes several round trips, and the first of a connection reads items twice. A `gat`
takes one round trip for each key.
