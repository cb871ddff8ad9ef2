# B713 to B716: open finds of a review

All four come from reading commit dd087699. None can lose data or give a wrong answer. The fixes of
[B713](B713-request-overtakes-lost-allocation.md) and [B716](B845-B951-separate-planners.md) have their own files.

| ID | Where | What can happen |
|---|---|---|
| B713 | `Relocator::PlaceLostAllocations` | When failed attempts use up a tick's budget, a request can take freed memory before a lost allocation does |
| B714 | `kLinkStallTimeout` | With a round trip above about 110 ms, an idle link looks stalled and keeps reconnecting |
| B715 | `Gateway::MatchChallenges` | Each challenge scans all links, needs no token, and is limited only for each connection |
| B716 | `ChangeHandler::HandleShortage` | One tenant's refused requests can keep the leader moving other tenants' allocations, one at a time |
