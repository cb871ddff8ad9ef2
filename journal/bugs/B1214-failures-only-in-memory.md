# B1214: two failovers lifted the mark of an unstable switch

**Found by** an independent tester of the control plane. After two leaders were restarted in turn, 4 of 15 allocations went to a switch that had crashed three times, beside nearly empty healthy ones.

**Cause.** Each replica counted the failures that it had seen, in memory ([B863](B863-crashing-switch-attracts-allocations.md)). One that had restarted since then led without them.

**Fix.** The leader stores the last three failure times in the `SwitchRecord`, in the write that replaces the switch's generation. They are on the steady clock, so they outlast a restart of every allocator too.
The count in memory last existed in 4fdf23b2.

**Rejected.** Comparing the times with the clock while a record is applied. A follower that has just started has no steady time, and the estimate advances the fleet's clock to an unconfirmed wall clock.
Only the leader compares them, once a second and at its first tick.

**Cost.** At most 21 bytes in a switch's record, and no further write. The ledger's version stays: release 0.3.0 keeps the field as an unknown one. Failures that such a leader declares are not counted after the upgrade.

**Tests.** `SwitchChoiceTest.TheFailuresOfASwitchOutlastRestartsOfEveryAllocator` fails without the fix. `SwitchFailuresTest` has the former test of the window, with the same times and the new interface, and two more.
