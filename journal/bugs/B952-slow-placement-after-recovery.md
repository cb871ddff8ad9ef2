# B952: 120,000 allocations took 112 s to place after a recovery (open)

**Found by** the author of the fix for [B734](B734-large-recovery-never-finishes.md), once, on three starved cores. There were four elections, and the first followed a stalled switch.

**Cause.** Not confirmed. The run preceded e84a274f, which bounded the leader's placements. What remains is that each poll and each report of a switch covers every allocation that it has yet to remove, which is quadratic.

**Not fixed.** A repeat on a host with a load of over 200 did not finish its creates. Reports of only the changed statuses would change the protocol, in which an unlisted allocation counts as complete.

**Test.** `KnownIssueTest.ARecoveryCostsASwitchWorkInProportionToItsAllocations` is an expected failure. It shows that quadratic work, and not the elections.
