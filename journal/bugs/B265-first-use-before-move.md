# B265: a recovered allocation that moves just after its first capsule does not expire

**Found by** the independent reviewer of B213's fix, which caused it.

**Cause.** The leader learns of the first use from a periodic traffic report, and a move can remove the allocation before that report.

**Fix.** The last chunk of a move says whether any switch has executed a capsule of the epoch, and the destination reports that.

**Test.** `test_ttl_starts_with_a_first_capsule_just_before_a_move`, with one move and with two.

**Cost.** Two additive fields.

**Open.** A first capsule that a crash hides (K12), or whose source runs 0.2.0, starts no TTL until the next capsule. The allocators
receive the same messages as for an allocation that nobody has used, and expiring that one would bring back
[B213](B213-expiry-after-recovery.md). `test_ttl_starts_with_a_first_capsule_just_before_a_crash` is the expected failure.

**Rejected without being built.**

- Starting the TTL at a crash if the tenant has fetched the new token. One process of a tenant can have the new credential while its
  senders are still locked out, so any crash would delete allocations that are in use. The bug only keeps an idle one.
- Answering a first capsule only once the leader has stored it. A healthy switch must serve while every allocator is down (D17).
