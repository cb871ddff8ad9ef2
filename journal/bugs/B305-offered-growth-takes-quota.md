# B305: a growth on offer to another cell took the quota of its own cell

**Found by** the independent tester of the core. Small growths were refused beside large ones that every cell refused.

**Cause.** The source cell charged the new size during the offer, although the default quota applies to each cell separately.

**Fix.** That of [B291](B291-growth-refused-by-source-quota.md): only the destination cell charges the new rows.

**Test.** `test_growth_into_another_cell_takes_no_default_quota_of_its_own_cell` in `tests/faults/test_refusals_during_moves.py` fails without the fix.

**Cost.** None.
