# B214: a silent cell kept every credential from the operator

**Found by** the independent tester of the operator's tools. A rotation revoked the old credential and timed out,
`export-profiles` failed for all tenants, and both blamed the allocators.

**Cause.** Only `UpdateTenant` returns a credential, and since K15's fix it waited for the switches even if it named no
field. Its error arrived after the caller's deadline.

**Fix.** An update that names no field waits for no switch. Others give up after 95% of their time, and the client keeps
that explanation. The export skips a tenant that was deleted meanwhile, which has no test.

**Failed attempt.** The earlier answer alone changed nothing: the client's last attempt replaced it by a bare timeout.

**Test.** `test_credentials_are_exported_while_the_switches_are_off` in `tests/faults/test_locked_out_tenants.py` failed
without the fix. The tester's script exits with 0.

**Cost.** An update has 5% less time.
