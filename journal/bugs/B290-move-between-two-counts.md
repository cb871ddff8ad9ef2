# B290: a quota missed an allocation that moved between the answers of two cells

**Found by** a reading of the code during the fix of [B217](B217-quota-during-import.md), and reproduced. It takes three cells.

**Symptom.** A create was granted that took its tenant to 1,024,128 words on a quota of 1,000,000.

**Cause.** The destination cell of a drain's move answered the count before the move, and the source cell after it. The home cell
notices only moves that it takes part in.

**Fix.** Each answer has the tenant's export sequence and its moving allocations. The front end counts until two rounds agree in
those. Taking each cell's lower answer of two rounds, as for B237, would miss the allocation too.

**Test.** `test_quota_counts_an_allocation_that_moves_between_the_answers_of_two_cells` in `tests/faults/test_quota_between_cells.py`
fails without the fix.

**Cost.** A second round for a tenant whose allocations have changed cells, and more while they keep doing so, unless
[an upper bound fits the quota](B333-drain-starves-quota-count.md).
