# B55: monitor connections took every descriptor

Found by the independent tester of the guards.

**Symptom.** With eight slow clients, further connections piled up until the control API accepted nobody.

**Cause.** Each slow client held one of eight threads, and accepted sockets queued without limit.

**Fix.** Asio now accepts the connections and moves the bytes, and httplib parses and routes from memory. A slow client
holds no thread and has a deadline. Beyond 128 connections, the oldest that waits for its client is closed.

**Failed attempt.** The first version left pending connections waiting after `ECONNABORTED`, until a further one arrived.
`ServesAfterAnAcceptError` passed all the same, by a retry after 5 s. It failed once under TSan. The guess is that those two requests ran
at once and the uninstrumented httplib was reported. That is not confirmed: 60 of 60 runs pass with and without the change. The test now requires an answer to every request.

**Test.** `MonitorLimitsTest.SlowClientsHoldFewDescriptorsAndBlockNobody`. It failed without the fix.

**First case.** `monitor_connections_exhaust_descriptors` and its control pass.

**Cost.** A flood of connections can displace a slow monitoring client.
