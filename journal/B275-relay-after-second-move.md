# B275: a second move, to a switch of 0.2.0, loses relayed replies (partly fixed)

**Found by** the independent reviewer of B250's fix, which caused it. Twenty forwards of a client behind a NAT timed out.

**Cause.** The first switch relays only under a lease that the current switch renews, and 0.2.0 renews none.

**Fix.** The source of a move to a 0.2.0 switch is under no lease itself. It now renews those of earlier sources while it redirects.

**Test.** `UnleasedRedirectTest`.

**Cost.** Those earlier sources follow no change of the access for the rest of their 5 s, like that source.

**Remaining.** A first switch that cannot reach an upgraded current one stops relaying, because it would miss a revocation.
Passing renewals through the second switch was not tried.
`test_first_switch_relays_replies_although_the_third_renews_no_lease` is the expected failure.
