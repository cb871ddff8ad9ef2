# B98: a move went to the former cell of a switch

**Found.** The independent tester of the operator's tools. The move got `NOT_FOUND`.

**Cause.** A replica cached each switch's cell for good.

**Fix.** It asks the cached cell whether it still has the switch, and otherwise all cells.

**Test.** `test_move_reaches_a_switch_that_has_changed_cells` in `tests/faults/test_switch_removal.py`, which fails on
f9d3b18. The tester's script and its control exit with 0.

**Cost.** With several cells, one status request for each lookup of a switch's cell.
