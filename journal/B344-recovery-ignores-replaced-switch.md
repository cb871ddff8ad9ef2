# B344: a recovery ignored a switch that was replaced after the backup (partly fixed)

**Found by** the independent tester of the operator's tools.

**Symptom.** With a new `data_host`, allocations were `serving` at the old address. With a new host or ID, the replacement was neither
registered nor emptied.

**Cause.** The recovery skipped each switch of the fleet file whose ID or address the backup had.

**Fix.** A switch gets the fleet file's data address once it reports that it has changed to it.
Any other replacement is registered when its predecessor is removed during the recovery. That is automatic once the predecessor's exit is known.

**Rejected.** Replacing a silent switch at once: it may be cut off and still serve. The first plan covered only forced removals, but the
test showed that a reported exit ends the recovery without one.

**Review.** The independent reviewer found that the first version trusted the fleet file too far. An allocator that had run since before
a rollback put back a former address, and a backup of 0.2.0 lost the public address of a switch behind a NAT. A registration now has its
time, and only a fleet file that was read later can replace it. A data address needs the switch's own report.

**Test.** `tests/faults/test_recovery_replaced_switch.py`. The cases of a replacement fail without the fix, and the last test fails
with its first version. The case of a predecessor that still runs is expected to fail.

**Cost and limits.** These changes since the backup are lost like any other, and need `switch remove` and `switch add`: the rack or the cell,
a replacement in another cell or beside a predecessor that still runs, and a data address if the backup is of 0.2.0, which cannot tell that from a NAT.

**Two more open cases.** The independent reviewer of the last repair found that a changed `data_host` is missed if the switch is off with its exit
reported during the recovery, or had never run before the backup. No fix was tried.
