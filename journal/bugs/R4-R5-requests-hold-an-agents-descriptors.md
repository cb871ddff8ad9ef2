# R4, R5: requests held an agent's descriptors

**Found** by a review, and shown by a tester. A process without a token filled the agent with idle requests from namespaces of its own, or left 17,000 links to silent ports (R4).
After 1,385 unread grants, an agent with a limit of 4,096 descriptors granted no lane (R5).

**Cause.** A challenged request stayed until its tenant left, and each new namespace had a new quota. A link that outlived its request counted against nothing.
The kernel counts the descriptors of an unread message against the sender's user, but the agent and the switch returned the quota at the hang-up.

**Fix.** The agent closes a connection after its challenge, and all namespaces of a user share half of its lanes. `LinkQuota` limits each user's requests for addresses that have not answered.
`ReleaseQueue` keeps a lane, and so its quota, while its grant is unread. A tenant may have 32 of those in an agent, because other tenants may share its user. The switch now uses that class in place of a thread of its own.

**Tests.** The three tests of an agent's limits in `tests/faults/lanes/test_link_limits.py` fail without the fix. `LanePortTest.AnUnreadGrantCountsAgainstItsTenantUntilTheSocketIsClosed` covers the switch.
Two tests of `AgentTest` expected a challenged connection to stay silent. They now expect it to end without a further byte, and one checks that it does so before the server has answered.

**Cost.** A user's first requests for more than 512 switches are spread out, at 125 a second. Containers that share a user ID have 8,192 lanes together.

**Still open: J15.** A tenant can make the agent connect to any port within `--switch-network`. Only links that the fleet's CA authenticates would end that, and the agent has no credentials.
