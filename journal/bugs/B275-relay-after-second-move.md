# B275: a second move, to a switch of 0.2.0, loses relayed replies (open)

**Found by** the independent reviewer of B250's fix, which caused it. Twenty forwards of a client behind a NAT timed out.

**Cause.** The first switch relays only under a lease that the current switch renews, and 0.2.0 renews none.

**Attempt, undone.** The source of a move to a 0.2.0 switch renewed the leases of earlier sources, and its unit test passed. But
those then followed no change of the access for up to 5 s, which is worse than a timeout.

**Remaining.** A first switch that cannot reach an upgraded current one stops relaying, because it would miss a revocation.
Passing renewals through the second switch was not tried.
`test_first_switch_relays_replies_although_the_third_renews_no_lease` is the expected failure.

**Rejected from reading.** A second relay through the handle's current switch would pass that test, but not a NAT that admits only the addresses to which the channel has sent.
