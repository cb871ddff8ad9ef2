# B204: a plain get changed the cas value of a stale item

**Found by** the independent tester of the clients. The fix of B36 had left it. After `md k I` and a failing `md k C9`, plain gets
made a later `cas` fail.

**Cause.** The front end forgot that a key had an untaken recache token as soon as it saw a command that might remove it, whatever the
reply. Its next fill took the token and returned it, which changes the cas value. Another stale key could also displace the record.

**Fix.** The record ends only once the command's batch has been answered without a failure, and only if no offer overlapped it.
Records are kept in a map. Beyond 3 million of them, a further key stops the fills of its stripe instead of displacing another.

**Test.** `test_plain_get_keeps_the_cas_value_of_a_stale_item` in `tests/faults/test_memcached_replies.py`. Its four cases failed
without the fix. The tester's script exits with 0.

**Second fix.** A malformed `set` with `noreply` has no reply that shows its failure, so it ended the record. With `noreply`, only a well-formed
`set` or `delete` does now. At first none did, and the independent reviewer showed that such a key was never cached again
(`test_stale_item_is_cached_again_after_a_set_without_a_reply`). The case `malformed_set` of `test_plain_get_keeps_the_cas_value_of_a_stale_item_after_an_unseen_reply` fails without that.

**Cost.** Up to 70 MiB. A stale key stays uncached until a write or meta get of it overlaps no other write. `replace` with `noreply` and
`delete KEY 0 noreply` do not count.

**Still open.** After a restart of the front end, the first fill of a stale item changes its cas value. The case `restart` of that test is
the expected failure.

**Why that stays.** memcached shows that an item is stale only in the reply that takes its token, so a successor would have to avoid `mg` for every
key that it has not seen written. The only other command with one item's lifetime is `me`, and 1.6.18 prints `exp=-1` both for an item that never
expires and for one with a second left. Only a second `me`, 3 s later, tells them apart. That was not built: after each restart it would
delay every fill of an item without an expiry, to save one failed `cas` for each stale item.
