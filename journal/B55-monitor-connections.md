# B55: monitor connections took every descriptor

Found by the independent tester of the guards.

**Symptom.** With eight slow clients, further connections piled up until the control API accepted nobody.

**Cause.** Each slow client held one of eight threads, and accepted sockets queued without limit.

**Fix.** Asio now accepts the connections and moves the bytes, and httplib parses and routes from memory. A slow client
holds no thread and has a deadline. Beyond 128 connections, the oldest that waits for its client is closed.

**Test.** `MonitorLimitsTest.SlowClientsHoldFewDescriptorsAndBlockNobody`. It failed without the fix.

**First case.** `monitor_connections_exhaust_descriptors` and its control pass.

**Cost.** A flood of connections can displace a slow monitoring client.
