# B275: a second move, to a switch of 0.2.0, loses relayed replies (open)

**Found by** the independent reviewer of B250's fix, which caused it. Twenty forwards of a client behind a NAT timed out.

**Cause.** The first switch relays only under a lease that the current switch renews, and 0.2.0 renews none.

**Why it stays.** No fix was tried. B250 stopped a rotation's capsules for 6 s after any drain, which is worse.

**Test.** `test_first_switch_relays_replies_although_the_third_renews_no_lease` in `tests/faults/test_partial_network_faults.py` is an
expected failure. A partition stands in for the old switch. It passes at 94a9918.
