# B403: an allocation expired while no call could reach it (partly fixed)

**Found by** the independent tester who checked request histories.

**Symptom.** An allocation had moved to another cell, and its creating cell waited for its switches after a cold start. Loads and renewals
of the TTL waited there, and the healthy cell deleted the allocation.

**Cause.** Calls start in the creating cell, and expiry did not depend on that. The same held for every allocation while credentials were refused,
during a halt or with most cells waiting.

**Fix.** An allocation expires only once its creating cell has been confirmed, and credentials accepted, for its TTL and 3 s.

**Open.** The calls still wait, and no fix was tried. An unconfirmed ledger may lack later moves and results, so it must not route them. Starting at the mirror's cell
would miss the results that the creating cell has, and could run a repeated request again.

**Test.** `tests/faults/test_waiting_creating_cell.py` fails without the fix, and has the expected failure.

**Cost.** Idle allocations stay for as long as that lasts.

**Since the second fix of [K7](K7-rollback-with-silent-switch.md),** all tenants' calls wait for every cell, and no allocation expires meanwhile. Only the operator's calls depend on the creating cell alone.
