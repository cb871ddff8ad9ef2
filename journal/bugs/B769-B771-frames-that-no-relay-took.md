# B769, B771: frames were written into a lane whose agent had ended

**Found by** a tester of tenants on other hosts. A channel that was idle during a restart of the agent lost its next capsules 12 s later (B769). An endpoint that replied and closed after a restart lost the reply (B771).

**Cause.** A tenant notices the agent's end only when it polls. By then the switch had forgotten the lane, or the endpoint polled no more, and nothing told which frames had left the host.

**Fix.** A relay stores its position in the lane's memory before it sends. Once the relay has ended, that position is final, and the frames from there on are treated like those after a close frame:
a channel sends them again, and an endpoint sends them by UDP. Checking the lane before the first write after idleness would have put a clock on the path of each capsule, and left a race.

**Tests.** `test_agent_restart.py`.

**Cost.** One store for each run of frames. A closing endpoint's replies go by UDP once, so a lossy path can still drop them.
