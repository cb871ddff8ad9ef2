# B7: a delayed report expired active allocations

Found by the independent tester of the request history.

**Symptom.** After a 1.7 s pause of the allocators, allocations were deleted 1 s after an acknowledged write.

**Cause.** The leader measured idle time up to the moment when it read a report, although the switch had taken the
sample before the pause.

**Fix.** The switch measures the idle time on its own clock and reports it. The leader deletes only if that time has
reached `ttl_s`, its own time since the last change has too, and the last two reports arrived as far apart as they were
taken. A capsule can still arrive between the last sample and the removal, but only after a whole `ttl_s` of idleness.

**Test.** `ExpiryTest.AReportThatWaitedForAPausedLeaderExpiresNothing`. It failed without the fix.

**First case.** `ttl_deletes_active_allocation_after_allocator_pause` and its control pass.

**Cost.** One new field for each allocation in a traffic report. Nothing expires on a switch of 0.2.0 until it is
upgraded. Nothing on the packet path.
