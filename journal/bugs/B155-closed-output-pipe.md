# B155: `fleet run` died when its output pipe was closed

Found by the independent tester of the operator's tools.

**Symptom.** The message about a restarted node ended the launcher, and with it the host's other switches.

**Cause.** SIGPIPE had its default action.

**Fix.** Every command that runs until a stop signal ignores SIGPIPE.

**Test.** `faults/test_command_safety.py`, `test_fleet_run_under_nohup_survives_its_terminal_and_its_reader`. It failed
without the fix.

**First case.** `fleet_run_dies_on_closed_standard_error` and its control pass.

**Cost.** None.
