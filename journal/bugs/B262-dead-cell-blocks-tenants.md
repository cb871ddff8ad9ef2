# B262: one dead cell of two blocked every tenant change

**Found by** the independent reviewer of the fixes of K7, B143 and B176.

**Symptom.** `export-profiles` timed out, and a rotation locked its tenant out.

**Cause.** Every tenant change, even an empty update, waited for more than half of the cells.

**Fix.** A cell without a quorum says so at once. A change waits for most cells, or else for all that have a quorum, and at
least one. An update that names no field waits for none.

**Test.** `test_credentials_are_exported_while_the_switches_are_off` and `test_creates_and_tenant_changes_use_the_other_cell`.

**Cost.** A narrower case of [K7](K7-rollback-with-silent-switch.md) is open.
