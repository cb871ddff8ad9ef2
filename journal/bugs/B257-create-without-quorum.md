# B257: creates hung in a cell without a quorum

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** Creates timed out in a cell with two of five switches, beside a healthy cell.

**Cause.** The cell stored the create and then answered with an unknown outcome, after which no other cell may be tried.

**Fix.** It refuses first, with `RESOURCE_EXHAUSTED`: at once if another attempt follows, and otherwise once the silence is
longer than a pause.

**Test.** `test_creates_and_tenant_changes_use_the_other_cell`.

**Limit.** A create that a surviving switch gets in the 375 ms before the silence is noticed still waits for the quorum.
