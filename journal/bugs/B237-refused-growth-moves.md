# B237: a refused growth moved its allocation

**Found by** the independent tester who checks recorded histories. The growth was far beyond the quota.

## Cause

An allocation outside its tenant's home cell moved home before any check of the quota.

## First fix

The cell first checks the quota against the tenant's words in all cells, which it [asks the front end for](B282-refused-growth-with-initial-quota.md).
An allocation that counted twice would turn a needless move into a wrong refusal, so [a moving one counts once](B217-quota-during-import.md).
The offer names the size after the growth. The home cell refuses it if that fits on no switch, and otherwise chooses such a switch.

## What that left

The home cell still decided after the move. A growth had therefore moved if a concurrent request took its quota or memory, or if
it timed out in the home cell's queue. Two designs were rejected without being built:

- One move that also grows. A home cell led by release 0.2.0 checks no quota for an offer, and would grant it beyond the quota.
- Keeping a queued growth outside until it fits. Every new request in the home cell would overtake it.

## Final fix

A growth outside the home cell is refused, and its message says to move the allocation first. That deleted the implicit move, its repeated
offers and its counts by cell; 4acd51a is the last commit that has them. One move that also grows became possible with the end of mixed releases,
but needs the quota's count in the offer, and the protocol between cells is to be replaced.

A first version refused at once, and named a home cell without switches: the deleted count was also what made such a cell release its role. The refusal now follows one count.

## Test

`test_growth_outside_the_home_cell_is_refused_and_does_not_move_its_allocation` in `tests/faults/cells/test_allocations_in_other_cells.py`
fails without the fix: its growth that times out in the queue has moved.

## Cost

Such a growth takes two calls. A lost allocation outside its home cell cannot grow until it serves again.
