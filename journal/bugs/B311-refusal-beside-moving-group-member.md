# B311: a create was refused while a member of its anti-affinity group moved

**Found by** the independent tester of the core. A rack was free before and after the move.

**Cause.** A moving member excludes two racks, also in the plan that decides whether a request should wait.

**Fix.** A request that does not fit waits for such a member, like for the second copy of a move.

**Test.** `test_create_waits_for_a_move_in_its_anti_affinity_group` in `tests/faults/test_refusals_during_moves.py` fails without the fix.

**Cost.** A request of that group that cannot fit either way is refused only after the move, within 6 s.
