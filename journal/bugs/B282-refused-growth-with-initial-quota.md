# B282: a growth beyond an initial quota moves its allocation

**Found by** the independent tester who checks recorded histories. It is another trigger of [B237](B237-refused-growth-moves.md).

**Cause.** A tenant that has always had a quota lacks `may_span_cells`, even after a drain has taken an allocation out of its
home cell. The front end then counts no other cell, so only the home cell refuses the growth, after the move.

**Attempt.** Counting only for an allocation outside its home cell needs that cell, which the mirror's entry lacks.

**Fix.** That cell asks for the counts itself, with `needs_cell_word_counts`, before it moves an allocation home.

**Test.** `test_growth_beyond_an_initial_quota_does_not_move_a_drained_allocation` in
`tests/faults/test_allocations_in_other_cells.py` fails without the fix.

**Cost.** One more round trip for such a growth. Other resizes no longer need those counts.
