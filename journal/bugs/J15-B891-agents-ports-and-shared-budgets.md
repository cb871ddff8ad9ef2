# J15, B891: an agent connects to any port, and one process uses up its host's budget (open)

**Found** by a review (J15), and during the fix of B765 (B891). These options were examined by reading, and none was built.

| Bug | Option | Why it is no fix |
|---|---|---|
| J15 | The tenant passes a connected socket as proof before the agent connects | Any user can create a network namespace in which that address answers |
| J15 | The agent connects only after a switch has answered its UDP probe | The server observes the probe instead, and the tenant's own server can answer it |
| J15 | A list of ports, or links that the fleet's CA authenticates | The second ends the bug, but the agent needs the CA certificate, so it cannot be the default. Without such an anchor, nothing distinguishes a switch from a server that imitates one |
| B891 | A budget for each tenant instead of each IP | A handshake names no tenant. It would take a proof by UDP that admits one source port, which is a new protocol |
| B891 | At most 32 unread grants for a tenant in a switch, as in the agent | It divides the count by eight, and several switches of one user still add up |

**Tests.** `test_agent_connects_to_no_port_but_a_switchs` and `test_connections_without_a_token_keep_no_tenant_of_that_host_from_its_lane` are expected to fail.
