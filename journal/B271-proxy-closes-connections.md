# B271: a stopped proxy makes a partition erase a running cell (open)

**Found by** the independent reviewer of K20's fix, which caused it. A transparent TCP proxy between the allocators and the switches ended, and a
firewall rejected their other traffic for 3 s. Up to 12 of 12 allocations got a loss notice and an empty epoch.

**Cause.** A closed connection and a refused new one count as an ended process, and neither is authenticated.

**Why it stays.** In an attempt that passed the test below but was not tested in full, the switch's monitor process sent the evidence
instead, in an authenticated datagram. That process dies
with a kill of the whole process tree. K20's fix stays, because that bug took only a kill.

**Test.** `test_stopped_proxy_and_rejecting_firewall_cost_no_state` in `tests/faults/test_partial_network_faults.py` is an expected failure.
