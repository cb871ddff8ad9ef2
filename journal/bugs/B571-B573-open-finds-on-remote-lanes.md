# B571 to B573: open finds on remote lanes

**B571.** With 3% packet loss and 80 moves a second, 46 of 278,000 cache writes through agents were stored but timed out, each at a move. Plain UDP lost none.
A switch closes an endpoint's lane when the allocation leaves, so a reply that the endpoint still owes goes by UDP, once. The channel of a lane does not retransmit.
An attempt kept the lane while the switch redirects. Its first three runs had 6,000 to 160,000 timeouts, on a busy machine and without a control run, so it was not merged. One later pair of runs on cores of their own had 3 write timeouts without it and none with it, but a read timeout and slower writes.

**B572.** The former agent fell back to UDP when a firewall blocked it in mid-flight. A tenant's own relay also needs TCP, so those capsules now have an unknown outcome.
`AgentClusterTest.StaysOnUdpWhenAFirewallBlocksTheAgent` blocks TCP only before the lanes exist, and is weaker than the test that it replaced.

**B573.** The agent cannot tell a switch from a server that imitates its greeting. Authenticated links would end that.
