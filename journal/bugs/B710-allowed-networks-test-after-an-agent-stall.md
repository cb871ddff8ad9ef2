# B710: a stall of the agent failed the test of allowed networks

**Found by** review. With a `SIGSTOP` of the agent after the second tenant has got its lane, the test fails after 15 s.

**Cause.** A stall of 60 ms, as on a loaded machine, moves a lane to a relay in the tenant's process. The lane returns to the agent only while its
channel is polled. The test waited for that relay to end, and polled only the first tenant's channel.

**Fix.** The test polls both channels until the relay has ended. Its assertions are the same, and it passes with that `SIGSTOP`.

**Test.** `AgentClusterTest.AppliesTheAllowedNetworksOfEachTenant`.
