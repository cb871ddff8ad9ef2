# B344: a recovery ignored a switch that was replaced after the backup

**Found by** the independent tester of the operator's tools.

**Symptom.** With a new `data_host`, allocations were `serving` at the old address. With a new host or ID, the replacement was neither
registered nor emptied.

**Cause.** The recovery skipped each switch of the fleet file whose ID or address the backup had.

**First fix (up to 4acd51a).** A switch gets the fleet file's data address once it reports that it has changed to it.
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

**What that left open.**

- A change of the cell. Each cell recovers by itself, and an ID may be in only one.
- A predecessor or replacement that is silent when `capsule recover` asks, while the predecessor answers later. Waiting for every silent address would block
  a recovery for good, because a halted cell removes no switch.
- A data address, if the backup is of 0.2.0 or predates the switch's first start. Backup, fleet file and heartbeat are then the same as for a switch behind a NAT,
  whose address must stay.

**Misleading message.** The library retries the refusal that names a switch to stop, and reports it only as the "last error" of
"no allocator answered within the timeout".

## The fleet file alone decides

Every case above came from merging three sources by guesses. 4acd51a is the last commit with registration times, the file's ctime and
addresses that heartbeats replace.

**Fix.** The front end reads the fleet file again and sends its switches to every cell, which registers exactly those. The copy from the allocator's
start was rejected: adding a switch restarts no allocator, so with an external etcd it is outdated in normal use.

A registered node address that the file lacks is *retired*: the cell record lists it, and the leader sends whichever process answers there an empty
Configure. The recovery ends once each has accepted that, reported its exit or been forced. Only waiting for the operator to stop it would be
less code, but a removed switch that still runs is ordinary, and cannot report an exit.

**Wrong guess.** The old code allowed for a node address behind a NAT, and so did the first plan. That never worked, because an allocator routes
answers by the address that the switch has bound. Only the data address can be public: see [B300](B300-changed-data-address.md).

**Refusals (U12).** The refusal that was `UNAVAILABLE`, and so retried until a timeout, is gone. The new ones are `FAILED_PRECONDITION`, and precede the revocation of credentials.

**Test.** `tests/faults/store/test_recovery_replaced_switch.py`. Its three expected failures pass, and one test has a whole cell replaced while its former switches serve.

**Cost.** An outdated file unregisters current switches, after emptying them. Nothing checks that the allocators have the same file.
