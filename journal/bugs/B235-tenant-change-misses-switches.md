# B235: a recovery undid tenant changes made through a cut-off allocator

Found by the independent tester of the operator's tools. Suspensions that a follower acknowledged while it reached no switch were lifted.

**Cause.** Only the replica that got the call sent the log entry, while the cell's leader gave the acknowledgement.

**Fix.** The entry travels with the barrier request, and each leader sends it to the holders in its cell. Switches still do not
confirm entries, so one that neither replica can deliver over TCP is missing until the next refill.

**Test.** `test_recovery_keeps_a_suspension_by_an_allocator_that_reached_no_switch`, which failed without the fix.

**Cost.** Each entry is sent twice.
