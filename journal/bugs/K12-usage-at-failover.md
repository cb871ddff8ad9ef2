# K12: usage totals were inexact after a failover or a crash

**Found.** Known from reading, in usage-totals.md. Word-hours dated a change from the takeover if the leader failed
within 5 s of it, and a switch crash lost 1 to 6 s of capsules.

**Cause.** The totals were stored 5 s after a change, because a page has up to 15 KB. A switch reported once a second, and
repeated its counts for a new leader only after up to 10 s.

**Fix.** A record of about 30 bytes, with the tenant's words and word-hours, accompanies each change of its memory. A switch
reports the counts that rose every 100 ms, and all of them in a new term. The leader puts them in a record for that switch with its
next transaction. Each entry names the page total that it adds to, so a stale record is never applied, even after a 0.2.0
leader has rewritten the page.

**Test.** `UsageTest.DatesEachChangeOfMemoryThatAFailoverFollows`,
`KeepsAllButTheLastHeartbeatsOfASwitchThatCrashesWithTheLeader` and `ANewLeaderGetsTheCountsOfAnOutageAtOnce`.
`test_usage_survives_a_crash_of_the_switch_and_the_leader` failed without the fix.

**Cost.** One more key in the transaction of a create, resize or delete, and up to ten reports and small writes a second
for each switch with traffic. A switch with allocations reads its counters ten times a second. Release 0.2.0 ignores the records.

**Remaining.** A crash loses the capsules since the last stored report: 100 ms, 200 ms if the leader crashes too, or all of an outage of
the allocators. No design avoids that. Two runs that differ only in a one-way capsule executed just before the crash look the same to
every survivor, unless each capsule first waits for another machine or a disk. Counting ahead would bill capsules that never ran.
Two designs would narrow it, and neither was built. Counters in memory that the switch's monitor process shares would survive a crash of the
process, but not of its host. Copies at the witnesses would shorten the loss in an outage of the allocators to one heartbeat.

**Gaps.** The undercount is inherent, but presenting the total as exact was not: 1 of 1,000 capsules was reported with no sign of the loss. Totals are
now lower bounds with a `gap_count`. It rises when a switch with the tenant's blocks loses its contents, at an election while the tenant holds memory,
at an export to another cell, and at a recovery. A count for each cell was rejected, because it would mark the totals of unaffected tenants.
The tests are `UsageTest.CountsAGapForEachCrashAndFailoverThatConcernsTheTenant` and `test_usage_has_a_gap_for_the_last_capsules_of_a_crashed_switch`.
