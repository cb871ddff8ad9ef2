# B572: capsules in a lane had an unknown outcome when TCP was blocked

**Found** by comparing tests: the former agent fell back to UDP when a firewall blocked it in mid-flight, and the test of lanes blocked TCP only before they existed.

**Cause.** A tenant's own relay needed TCP too. An idle link also failed only after 6 s, by keepalive, and the switch had removed an endpoint's lane by then.

| Design | Verdict |
|---|---|
| A sender ID and a number in each remote frame, and a repeat by plain UDP | A second kind of capsule in both hot paths, and stored forwards in endpoints. See [remote-lanes.md](../remote-lanes.md) |
| A datagram protocol for each lane, which repeats frames from the ring | No buffers, but a frame can need three datagrams, and the relay and the gateway would each get a second handshake |
| The link's bytes over UDP, behind a Unix socket pair | Chosen. `Link`, the records, the generations and their model stay as they are. It costs a copy, on a path that is otherwise unused |

**Noticing the block** within a channel's default timeout of 1 s was the other half.

| Evidence | Verdict |
|---|---|
| A shorter `TCP_USER_TIMEOUT` | It also expires on a closed window, so a slow switch would send every lane to its tenant's relay |
| Heartbeats from the switch | The same, and a sleeping switch would need a timer for each link |
| Keepalive | Its unit is 1 s |
| The relay sends a heartbeat after silence, and reads from `TCP_INFO` whether the peer's kernel acknowledges | Chosen. A busy link costs nothing, and an idle one ten sends a second |

A tenant now also asks its own relay five times instead of once, because a link may fail between its greeting and the acceptance.
Writing `spec/relays.pml` showed that the end of an abandoned request removed a lane whose first stream had never started. Only the first generation's does so now.

**The first version was too slow on starved cores.** An independent tester still saw about 80 timeouts, and so did runs of 45 s with blocks of 1.2 s, killed agents and 50 moves a second,
at a load of 200 on 16 cores. A trace showed 450 ms to notice the block, 80 ms for TCP, 150 ms for the new memory files and 150 ms to catch up.

| Change | Failed capsules in two runs | Longest wait |
|---|---|---|
| First version | 0 and 2 | Over 1 s |
| Heartbeats on the idle link of an own relay, so that two stalls do not add up. That was the first guess, and not the cause | 82 and 195 | 1.6 s |
| A tunnel gets 500 ms for its greeting instead of 100, at a load of 150 | 0 and 0 | 0.94 s |
| Checks every 50 ms instead of 100, and a stall after 150 ms instead of 200 | 0 and 0 | 0.60 s |

**Tests.** `AgentClusterTest.EachCapsuleExecutesOnceWhenAFirewallBlocksTcpInMidFlight` and the two after it, `GatewayTest`, `OwnRelayTest`, `SegmentStreamTest` and `StallDetectorTest`.
