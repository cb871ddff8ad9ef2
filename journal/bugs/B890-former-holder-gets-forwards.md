# B890: the former holder of an address got forwards until the next challenge

**Found by** the author of the address leases, as their known rest. A floating IP moved to a standby that was already running, and the former holder answered for 2 to 10 s more.

**Cause.** A lane did not travel to the endpoint's address. Only the challenges did, so the switch learned of a move by sampling.

| Option | Why not, or why |
|---|---|
| More challenges | They shorten the time and never end it, and cost the packets that links exist to save |
| Each endpoint watches its host's addresses | In a cloud only the network knows of the move, and both hosts keep their configuration |
| UDP while a standby has accepted the allocation | Every service with a standby would lose its lanes |
| **The link itself comes from the endpoint's IP** | Chosen. Forwards then take the path of a datagram to that IP, however it moves |

**Fix.** The gateway takes an endpoint's lane only from the endpoint's IP, and a relay binds its link or tunnel to that. A container with an IP of its own relays its lanes itself.
The new holder's reset detaches the lane, which is then challenged every 50 ms. A local lane has no network to follow, so the switch watches its own routes and neighbors, and suspends the lease on a change.

**Tests.** The seven cases of a running standby in `test_lane_identity.py` got an answer from the former holder without the fix.

**Cost.** One more link to each switch for each further IP of a host that has endpoints. The forwards on their way during a move time out.
An endpoint whose relay cannot send from its IP, as behind a NAT that translates only inbound traffic, uses UDP. The lease remains for what neither the route nor the IP shows, such as a changed port mapping.

## A changed port mapping (open)

A mapping can be in any device on the path, and applies to UDP and one port only. So only a datagram to that port shows who holds it. An exact fix must send one after each batch of
forwards, and the endpoint must deliver the batch only once that datagram has reached its socket. With any less, two runs that differ only in the mapping look the same to the switch and the former holder.

That rule conflicts with the lanes' promise that a flood or an outage of UDP costs them nothing. To the former holder, a datagram that the mapping has sent to a paused standby looks like one that a flood has dropped.
It must deliver the forward in the second run, and so does in the first.

**Attempt.** A prototype sent that datagram from `LaneTable::Commit`, without the wait or any repeat, so its cost is a lower bound. Two switches and 29 tenants shared four busy cores, in alternating runs.

| At 3 M capsules/s offered | Verified, in M/s | The switch's CPU time for a capsule, in ns |
|---|---|---|
| Leases | 3.01, 2.99, 2.97 | 284, 266, 257 |
| A datagram for each batch | 1.99, 2.08, 1.85 | 457, 420, 455 |

At 200,000/s the difference was within the noise. The prototype was dropped: it takes a third of the capacity from every fleet, and makes lanes depend on UDP again.

| Further option | Why not |
|---|---|
| The endpoint watches its host's NAT rules | That needs `CAP_NET_ADMIN` on the host, which a container lacks, and misses every other device |
| No lane for an endpoint behind a mapping | Containers with published ports would lose theirs. A new mapping can also take the port of an endpoint that had none |

**How much it matters.** Each case ran twice, with 430 calls/s.

| The port | Transport | Answers of the former holder after the change |
|---|---|---|
| Gets its first mapping | Lane | 271 and 334, for 0.6 and 0.8 s |
| Gets its first mapping | UDP | None |
| Had a mapping, which is replaced | UDP | All, until the run ended after 15 s. Linux keeps the translation of a flow that has traffic |

A standby that calls `Accept` as it takes over gets the forwards at once.
`test_forwards_follow_a_port_mapping_to_a_standby_that_was_running` is the expected failure.
