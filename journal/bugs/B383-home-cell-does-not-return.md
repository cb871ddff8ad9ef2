# B383: a refused create left the home role in a full cell

**Found by** the independent reviewer of [B301](B301-empty-home-cell.md)'s fix, which caused it.

**Symptom.** An operator replaced the only switch of a cell. A create in the gap was refused, but had transferred the tenant's home to
the other, full cell. Its creates stayed refused beside the empty new switch.

**Cause.** The role left a cell only when that had no switch.

**Fix.** It returns to the first home cell once that has a switch with free memory, by the same two steps. A release by a cell with
switches is safe too: the next home cell counts every earlier grant, and each waiting request checks the release before it starts.

**Rejected.** Transferring only if the request fits would still lock the tenant in after one small create.

**Limits.** The role stays while the tenant has a member of a rack group in the other cell. A create that is on its way to that cell,
or queued there, when the role returns is refused. The tenant still depends on its first cell, as before the transfer.

**Test.** `test_home_cell_returns_once_its_switch_is_replaced` in `tests/faults/test_empty_home_cell.py` fails without the fix.

**Cost.** While the role is transferred, each request that needs it first reads both cells.

**Regression, open.** The independent reviewer of this fix found that after the role returns, a quota tenant's allocation in the substitute cell
cannot grow in place: it must move home, which `allowed_racks` or a full home cell prevents. After a transfer, its resizes also wait for a
silent third cell. No fix was tried. The README lists this under B301. The fix stays, because without it the tenant could create nothing.
