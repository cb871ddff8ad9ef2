# B23: a switch that changed cells halted the fleet

**Found.** The independent testers of the operator's tools and of the allocator. A running switch was removed and added
to another cell, which halted with "the store has lost writes".

**Cause.** The switch reported the term, sequence and renewal count of its earlier cell, and the new cell compared them
with its own.

**Fix.** A switch follows one cell (`cell_binding.h`) and ignores the others. It passes to another once its own has not
probed it for 1 s, if it is empty or the fleet is recovering, and its position then starts at zero. Its usage counts are
kept by cell, or the new cell would bill the old capsules again.

Considered and not built: raising the new cell's head past the switch. That would hide a real rollback, and let two
cells that both list a switch overwrite each other's contents.

**Test.** `test_running_switch_changes_cells` in `tests/faults/test_switch_registration.py`, which fails on f9d3b18. The
tester's script and its control exit with 0.

**Cost.** Probes, commands and their answers name the cell. A switch that still runs 0.2.0 must be restarted before it
changes cells.
