# B724: a firewall cost all contents while half of the switches were down

**Found by** the independent tester of the ledger, who also suspected the two cases at an election.

**Symptom.** With 4 of 8 switches stopped, a firewall rejected the others for 2 s. All four were declared down.

**Cause.** The leader counted the silent switches that are up, but compared them with all registered ones. The same protection had two more gaps, which
simulated fleets confirmed:

- A leader steps down after 1.4 s of isolation. Its successor inherited the switches' silence, but not the fact that most shared it. If the firewall ended
  around that election, a switch that answered a little later than the others was fenced within milliseconds.
- A grantor's report could start an exclusion without the check for a silent majority, which only the tick made.

**Fix.** The majority is that of the switches that are up. A new leader reads from the last head whether most were silent, and then counts only the silence that
preceded theirs. It uses an inherited silence at all only once half of the switches have answered it with a lease, restarted or exited. Expired leases show
a partition that no leader has seen.

**Tests.** `StaggeredPowerLossTest.AFirewallAroundBothCostsNoContents` and both of `FirewallEndTest` fail without the fix.
`TheLastTwoSwitchesOfAStaggeredPowerLossGetALossNotice` required the bug: to the leader, its power loss looks exactly like that firewall. The other cases of
`StaggeredPowerLossTest` replace it, with the same deadline.

**Cost.** If most of the running switches lose power together, `lost` waits for their exit reports, or until enough switches return. That includes the last
running switch. After a leaderless time that ended most leases, a dead switch's notice comes 1.15 s after the election.
