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
time, and only a fleet file that is newer can replace it. A data address needs the switch's own report.

**An outdated file.** A file's age was at first the time at which it was read. An allocator that restarted with an outdated file thus replaced an exited
switch by its predecessor, and the recovery waited for that. The age is now the file's ctime. Its mtime was rejected: a copy can have any, and
ignoring a real replacement leaves lost epochs serving. An outdated file that is copied anew still counts as new.

**A switch that is off.** The independent reviewer found that a new `data_host` was missed if the switch's exit was reported during the recovery.
Its first heartbeat after the recovery now counts too.

**A replacement that cannot be registered.** Its predecessor runs too, or is in another cell. Nothing emptied it, so a cell that was replaced whole could serve its
lost epochs. `capsule recover` now asks both addresses, and waits until the operator has stopped one. Removing a running predecessor was rejected:
it may grant leases that its replacement then confirms as revoked.

**A reused address.** The independent reviewer gave the predecessor's address to a new switch, whose answer then blocked the recovery. An address that the fleet file
gives to another switch is no longer asked. A predecessor that still runs there is thus missed, like a silent one.

**Test.** `tests/faults/test_recovery_replaced_switch.py`. Each of these cases has a test that fails without its fix.

**Cost.** A recovery takes 2 s longer if one of those addresses is silent.

**Open.** These need `switch remove` and `switch add`, and each has an expected failure:

- A change of the cell. Each cell recovers by itself, and an ID may be in only one.
- A predecessor or replacement that is silent when `capsule recover` asks, while the predecessor answers later. Waiting for every silent address would block
  a recovery for good, because a halted cell removes no switch.
- A data address, if the backup is of 0.2.0 or predates the switch's first start. Backup, fleet file and heartbeat are then the same as for a switch behind a NAT,
  whose address must stay.

**Misleading message.** The library retries the refusal that names a switch to stop, and reports it only as the "last error" of
"no allocator answered within the timeout". That is not fixed and has no test.
