# B240: `tenant export-profiles` replaced the fleet file

**Found by** the independent tester of the operator's tools, as a lead: a tenant was named `fleet`.

**Cause.** The tenant's name chooses the path, and only the operator's profile was protected.

**Fix.** The export replaces only profiles.

**Test.** `test_export_of_profiles_replaces_no_fleet_file` in `tests/faults/test_command_safety.py` is that case, and failed without the fix.

**Cost.** None.
