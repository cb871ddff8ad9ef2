# B300: a switch with another data address gets allocations (open)

**Found by** the independent tester of the operator's tools.

**Symptom.** A drained switch was restarted with a changed `data_host` and added again by its ID. It was `up` and was filled.
Every capsule for it timed out, and `verify` was clean. No answer was wrong, and a drain brings the contents back.

**Cause.** The ledger keeps the registered address, and nothing compares it with the one that the switch has bound.

**Not tried.** The leader could ignore a switch that reports another address. That would also refuse one that is registered
under the address of a NAT or proxy. A probe of the registered address needs allocators on the data network.

**Test.** `test_no_allocation_moves_to_a_switch_that_left_its_registered_data_address` in
`tests/faults/test_fleet_layout_changes.py` is the expected failure.
