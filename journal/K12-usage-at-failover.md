# K12: usage totals were inexact after a failover or a crash

**Found.** Known from reading, in usage-totals.md. Word-hours dated a change from the takeover if the leader failed
within 5 s of it.

**Cause.** The totals were stored 5 s after a change, because a page has up to 15 KB.

**Fix.** A record of about 30 bytes, with the tenant's words and word-hours, now accompanies each change of its memory.

The other half stays: a switch that crashes loses the capsules since its last report. They exist only in its memory, so
only a durable write before each reply could keep them.

**Test.** `UsageTest.DatesEachChangeOfMemoryThatAFailoverFollows`, which fails with the fix taken out.

**Cost.** One more key in the transaction of a create, resize or delete. Release 0.2.0 ignores it.
