# B1235: the links of agents to a DPDK switch shared its limit of kernel frames

**Found by** a tester, in plain use. 12 agents with 2,000 capsules/s each had a p99 of 230 to 310 ms, and one tenant at 200,000/s had 17% refused. So did one at 20,000/s beside a flood of large datagrams.

**Cause.** A link is TCP, so each of its segments went through the TAP interface, which gets 10,000 frames a second. The tenants' plain UDP would have bypassed the kernel.

| Option | Verdict |
|---|---|
| No limit for established connections | Any host can open one. Each segment then costs the packet thread a system call and the kernel's TCP, which the device is there to avoid |
| Links through tunnels, which are UDP | Only a tenant's own relay has those, and their window is 64 segments |
| **A switch with a device accepts no link** | Chosen. Tenants already use plain UDP where TCP is refused, and a tunnel needs an existing lane |

**Result.** The 12 agents have a p99 of 2 to 3 ms, and the scripts with 100,000/s and with the flood pass.

**Test.** `DpdkClusterTest.RefusesTheLinksOfHostAgents`.

**Cost.** Tenants on other hosts pay for one datagram for each send to such a switch. Their agent logs that the port does not answer. It did so every second at first, and now does every 10 minutes (`LinkLogTest`).
