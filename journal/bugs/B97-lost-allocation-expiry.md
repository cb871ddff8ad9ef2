# B97: a lost allocation without a switch never expired

Found by the independent tester of the allocator.

**Symptom.** An idle allocation with a TTL of 3 s still used quota 20 s after its switch had crashed.

**Cause.** Expiry followed only a switch's traffic report.

**Fix.** The leader counts the idle time of such an allocation in ticks, and deletes it 3 s after the TTL. No switch sees
its capsules, so the library renews the TTL while the program tries to use the handle. Changes and memory commands renew it
too. A watch that does not set `allows_expiry`, as of a 0.2.0 client, keeps it for as long as the watch lasts.

**Rejected design.** Counting every get would let monitoring keep an allocation alive.

**Test.** `test_lost_allocation_expires_unless_it_is_in_use_or_watched` failed on f9d3b18.

**First case.** `lost_allocation_never_expires` and its control pass.

**Cost.** Two additive fields, and one get a second for each such allocation in use. A client that neither watches nor
renews cannot be told from an idle one.

**Still open.** Such a client includes one that is cut off from every allocator. Its capsules reach no node, so nothing can
record them. `test_lost_allocation_does_not_expire_while_a_client_sends_capsules` is the expected failure, with a control.
The fleet receives the same messages from that client as from one whose host has lost power, so a rule that keeps the allocation
of the first keeps that of the second for ever, which is the original bug. An allocation with a switch expires likewise under a client
that reaches no node.

**Final fix.** The argument kept a convenience at the price of deleting an allocation that is in use. Only a switch can measure idleness, so the
TTL does not run while an allocation has none. The renewals, `renews_ttl`, `allows_expiry` and the leader's estimate are deleted. An abandoned
lost allocation holds quota until it is placed and expires, or is deleted. The expected failure above now passes.
