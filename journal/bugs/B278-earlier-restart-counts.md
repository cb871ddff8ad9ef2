# B278: after any restart of a switch, half of a cell could acknowledge a change

**Found by** the independent reviewer of B255's fix, which caused it. The other half then confirmed a rollback without that change.

**Cause.** Exactly half suffices after a power loss, which a restarted switch shows. The leader remembered a restart for its whole term.

**Fix.** A restart counts only if the voters have had no responsive quorum since.

**Test.** `tests/faults/test_evenly_split_cell.py` is the reviewer's case, and failed without the fix.

**Cost.** None. K7 keeps the case in which a switch of the acknowledging half restarts during the split.
