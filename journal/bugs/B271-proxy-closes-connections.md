# B271: a stopped proxy made a partition erase a running cell

**Found by** the independent reviewer of K20's fix, which caused it. A transparent TCP proxy between the allocators and the switches ended, and a
firewall rejected their other traffic for 3 s. Up to 12 of 12 allocations got a loss notice and an empty epoch.

**Cause.** A closed connection and a refused new one counted as an ended process, and neither is authenticated.

**Fix.** The state of a connection is no evidence any more. The switch's monitor process, whose parent changes when the switch ends,
names the ended incarnation in authenticated datagrams for 3 s. That also fences the switch, and reaches a new leader.

**Test.** `test_stopped_proxy_and_rejecting_firewall_cost_no_state` in `tests/faults/test_partial_network_faults.py`.

**Cost.** A kill that takes the monitors too, of most of a cell and without an exit report, is [K20](K20-most-of-a-cell-silent.md)
again. So is such a kill of switches of 0.2.0, which have no monitor. A leader of 0.2.0 takes the datagram for a request for a probe.
