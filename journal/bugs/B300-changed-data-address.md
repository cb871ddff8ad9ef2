# B300: a switch with another data address got allocations

**Found by** the independent tester of the operator's tools.

**Symptom.** A drained switch was restarted with a changed `data_host` and added again by its ID. It was `up` and was filled.
Every capsule for it timed out, and `verify` was clean. No answer was wrong, and a drain brings the contents back.

**Cause.** The ledger keeps the registered address, and nothing compared it with the one that the switch had bound.

**First fix (up to 4acd51a).** Heartbeats carry the bound address, and the ledger keeps the first one after a registration. A switch that reports neither
that nor the registered address gets no allocations, raises `switch_address_changed`, and makes `switch add ID` fail with both
addresses. It stays a witness and a voter, and its restart still gives the loss notices.

**Rejected.** Requiring the registered address would refuse a switch behind a NAT, which works in 0.2.0. Adopting the new address
would bypass the checks of a registration in the other cells. So the first report is trusted, also when it follows an upgrade
from 0.2.0, whose switches report no address.

**Second case.** The independent reviewer registered the new address before the restart. The old one then stayed trusted for good. It no longer is once
the switch has bound the registered one, which `test_switch_that_returns_to_a_replaced_data_address_is_a_fault` checks.

**Test.** `test_no_allocation_moves_to_a_switch_that_left_its_registered_data_address` and the next test in
`tests/faults/test_fleet_layout_changes.py` failed without the fix. The third one covers the NAT.

**What that left open.** A switch that has the other address from its first report on looks like one behind a NAT. Only a datagram to the registered address
could tell them apart, and the allocators need not reach the data network. `test_switch_that_first_starts_with_another_data_address_is_a_fault`
showed it.

**Fix.** The fleet file names a NAT address in `public_data_address`, and the switch reports that instead of the bound one. Any difference from the
registered address is a fault, so the ledger keeps no first address. A fleet with a NAT must add the key when it upgrades.

**Cost.** About 20 bytes in each heartbeat.
