# B146: a waiting cell blocked lists, cancels and watches (partly fixed)

Found by the independent tester who checks recorded histories.

**Symptom.** While the switches of one cell stayed off after a cold start, a tenant of another cell could not list or cancel.

**Cause.** These calls, and watches, need an answer from every cell.

**Fix.** The mirror treats a cell that has waited for 1.4 s like a halted one. Watches start, with a first list that lacks
`complete`, and deliver the other cells' changes and loss notices. A cancel ends as soon as the cell that has the request
decides it, without the other cells' answers.

**Test.** `test_watch_reports_other_cells_while_one_waits_after_a_cold_start` failed on f9d3b18, and
`test_cancellation_while_another_cell_waits_after_a_cold_start` without the second part.

**Still open.** Lists wait, so `waiting_cell_blocks_other_cells` still exits with 1. Any tenant may have an
allocation in the waiting cell, whose ledger may lack the last acknowledged create. A list without that cell could break A6.
The cancel of a request that no other cell has decided waits too, because the waiting cell may have granted it.
`test_list_while_another_cell_waits_after_a_cold_start` is the expected failure.

**Wider since the second fix of [K7](K7-rollback-with-silent-switch.md).** Tenant records wait for every cell, so no call with a tenant credential succeeds while one cell waits.
