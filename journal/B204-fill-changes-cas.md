# B204: a plain get changed the cas value of a stale item

**Found by** the independent tester of the clients. The fix of B36 had left it. After `md k I` and a failing `md k C9`, plain gets
made a later `cas` fail.

**Cause.** The front end forgot that a key had an untaken recache token as soon as it saw a command that might remove it, whatever the
reply. Its next fill took the token and returned it, which changes the cas value. Another stale key could also displace the record.

**Fix.** The record ends only once the command's batch has been answered without a failure, and only if no offer overlapped it.
Records are kept in a map. Beyond 3 million of them, a further key stops the fills of its stripe instead of displacing another.

**Test.** `test_plain_get_keeps_the_cas_value_of_a_stale_item` in `tests/faults/test_memcached_replies.py`. Its four cases failed
without the fix. The tester's script exits with 0.

**Cost.** Up to 70 MiB. A stale key stays uncached until a write or meta get of it overlaps no other write. A malformed `set` with
`noreply` has no reply that shows its failure, so the token is then taken and returned, as after a restart.

**Still open.** In those two cases a plain get changes the cas value. Both are expected failures in
`test_plain_get_keeps_the_cas_value_of_a_stale_item_after_an_unseen_reply`, with a control.
