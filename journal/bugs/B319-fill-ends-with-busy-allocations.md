# B319: a fill ended while its candidates were busy

**Found by** the independent tester of the core.

**Symptom.** An added switch stayed empty for good, with the event `switch_filled`, if the allocations were being resized.

**Cause.** The fill ended at the first tick at which no idle allocation could move. It is the fill's case of B218.

**Fix.** The fill waits for a busy allocation that would otherwise qualify, and looks again between that one's change and its
next. If it cannot move then, it counts as tried, so the fill still ends.

**Test.** `test_fill_moves_allocations_that_are_always_busy` in `tests/faults/test_fleet_layout_changes.py` fails without the fix.

**Cost.** `rack add` waits for changes in progress, and an allocation's waiting changes wait for its move.
