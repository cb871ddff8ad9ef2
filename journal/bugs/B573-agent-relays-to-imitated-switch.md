# B573: a container exchanged data with its own server through the agent

**Found by** a review of the agent's isolation.

**Symptom.** A server within `--switch-network` that sent a switch's greeting got the tenant's ticket and frames, and could answer, although the container's network did not reach it.

**Cause.** The agent connects from the host's network, and has no trust anchor that tells a switch from another server.

**Fix.** Every tenant proves for each lane that it reaches the address and port itself (`src/common/relay/reach_proof.h`). Tenants of the host's own namespace do so too:
a firewall can match their user or cgroup, and there is only one path to test. The delayed refusal that hid a server's existence is gone, because no event of a link reaches a tenant without the secret.

| Rejected | Reason |
|---|---|
| The agent gives the tenant a nonce, which the switch must return | The tenant can spell the nonce to its server with the ports that it makes the agent connect to |
| The tenant passes a connected socket as its proof | With a user namespace it can give a local socket any address. Its socket's lock could also stall the agent |
| A link on the tenant's own socket | Containers would share no send, which is the agent's purpose |
| Links authenticated by the fleet's CA | An agent without options would serve nobody |

**Tests.** `AgentTest.RelaysNothingBetweenAServerAndATenantWithoutItsSecret` and `ContainerClusterTest.AgentRelaysNothingToAPortThatOnlyItsHostReaches`.

**Cost.** One TCP connection and two more round trips when a lane is set up. A container whose own TCP to the switch is blocked uses plain UDP.

**Limits.** The server sees that the agent connects. A tenant that already has another path from the server, even an indirect one, can receive the secret by it within 2 to 4 s.
