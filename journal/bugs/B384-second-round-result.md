# B384: the repeat of a create that had waited got `UNKNOWN` early

**Found by** the independent reviewer of [B338](B338-create-waits-for-blocked-export.md)'s fix, which caused it.

**Symptom.** A create was granted in its second round, after 4 s. With a full result log, its repeat got `UNKNOWN` 8 s later.

**Cause.** A copy reaches the result through the refusals of the earlier attempts, which are older and were dropped after 12 s.

**Fix.** A page with a refusal that another attempt follows is kept for 24 s. That covers attempts that take up to 12 s together, or two
waits for a move.

**Test.** `test_repeat_of_a_create_that_waited_for_a_move_gets_its_result` in `tests/faults/test_silent_cell_delays_create.py` fails
without the fix.

**Cost.** A busy cell with such refusals keeps up to twice as many results, within the same limit of 32 MiB.
