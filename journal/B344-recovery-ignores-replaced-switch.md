# B344: a recovery ignored a switch that was replaced after the backup

**Found by** the independent tester of the operator's tools.

**Symptom.** With a new `data_host`, allocations were `serving` at the old address. With a new host or ID, the replacement was neither
registered nor emptied.

**Cause.** The recovery skipped each switch of the fleet file whose ID or address the backup had.

**Fix.** A switch at its registered node address gets the fleet file's data address, unless it is behind a NAT or reports another.
Any other replacement is registered when its predecessor is removed during the recovery. That is automatic once the predecessor's exit is known.

**Rejected.** Replacing a silent switch at once: it may be cut off and still serve. The first plan covered only forced removals, but the
test showed that a reported exit ends the recovery without one.

**Test.** `tests/faults/test_recovery_replaced_switch.py`. All but the case with a NAT fail without the fix.

**Cost and limits.** A change of only the rack or the cell is lost like any other. A replacement in another cell needs `switch add`.
A backup of 0.2.0 does not show a NAT, so such a switch gets the fleet file's address and must be added again.
