# B878: another socket took a fixture's port

**Found by** a run of the fault tests: one case of `test_stored_moves.py` failed with "Address already in use".

**Cause.** The test serves a stored cache at its stored endpoint, whose port is in the kernel's ephemeral range. Another socket of the test had got that port.

**Fix.** The test reserves the stored ports in its network namespace before it starts any process.

**Test.** The same 38 cases. The collision is random, so none fails reliably without the fix.
