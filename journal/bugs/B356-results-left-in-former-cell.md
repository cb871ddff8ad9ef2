# B356: a move between cells drops results within 12 s (open)

**Found by** the independent tester who checked request histories.

**Symptom.** An allocation had over 256 changes outside its creating cell, and moved back. A repeat of a change from 1.7 s earlier got
`UNKNOWN`, and so did the first use of an ID of that age. Nothing runs twice.

**Cause.** The commit of a move carries 256 results. The new owner refuses older IDs without asking the former cell.

**Considered, not built.** Carrying all results of 12 s: they can reach 32 MiB, a message holds 24 MiB, and the commit is resent every 100 ms.
The new owner would also store them before it serves. A higher count only shifts the limit. A fix needs a lookup in every former cell,
which is a new step of the protocol.

**Test.** `tests/faults/test_results_after_cell_move.py`, expected to fail.
