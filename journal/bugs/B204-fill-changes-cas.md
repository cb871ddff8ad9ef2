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

**Third fix.** After a restart of the front end, the first fill of a stale item still changed its cas value: memcached shows that an item is stale only
in the reply that takes its token. If the origin has items at a takeover, a fill now uses `me` instead of `mg` for each key whose token it has not seen
removed. `me` of 1.6.18 prints `exp=-1` both for an item that never expires and for one with a second left. Such an item is filled only after a second
reply for the same cas value and generation, once the origin's own clock has advanced. The case `restart` of that test fails without the fix, and
`test_items_that_precede_the_front_end_are_cached_until_their_expiry` covers the lifetimes.

The independent reviewer found two faults in that fix. A write of another key of the same stripe ended the proof, so 20,000 sets a second lowered the hit
rate from 0.99 to 0.68. Now only a write of the key itself, or an event that discards the whole cache, does (`ProofOutlastsOnlyWritesOfOtherKeys`). And a front end
that resumed after another had served used `mg` until its takeover. It now uses `me` without the lock
(`test_resumed_front_end_keeps_the_cas_value_of_an_item_that_became_stale`).

**Rejected, from reading.**

- Keeping the token and handing it to the next meta get: a kill of the front end would lose it, as in B36.
- Timing the second `me` on the front end's clock: a paused origin can answer before its clock advances.
- A rise of the field `la` as proof of that: reads of a hot item can keep it at 0.

**Cost of the third fix.** 5 MiB. After such a takeover, an item without an expiry is first cached 2 to 3 s later. If only other commands than `set`, `add`, `cas`,
`replace`, `delete`, `mg`, `ms` and `md` write it, that delay follows each write: an earlier counter that `incr` changes every 2 s is never cached. A stale item that a client made directly at the origin can still get a new cas value.
