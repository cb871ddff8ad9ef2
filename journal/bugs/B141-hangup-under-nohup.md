# B141: `fleet run` stopped on a hangup under nohup

Found by the independent tester of the operator's tools.

**Symptom.** Closing the terminal stopped every node of the host.

**Cause.** The command handled SIGHUP although it had been started to ignore it. The agent and the long-running commands
did the same.

**Fix.** SIGHUP is a stop signal only if it is not ignored at the start.

**Test.** `faults/test_command_safety.py`, `test_fleet_run_under_nohup_survives_its_terminal_and_its_reader`. It failed
without the fix.

**First case.** `fleet_run_stops_on_sighup_under_nohup` and its control pass.

**Cost.** None.
