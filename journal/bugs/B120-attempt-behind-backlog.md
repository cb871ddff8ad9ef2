# B120: A sent capsule completed after 37 s

**Found** by an independent tester of the data path. Its timeout was 0.4 s.

**Cause.** A further attempt went to the back of a blocked batch, where nothing checked its deadline.

**Fix.** It goes to the front, and no attempt starts later than `timeout` after the first. The longest completion in the
script then took 0.61 s.

**Test.** `RefusalTest.RefusedCapsuleDoesNotWaitBehindTheBacklog`. It failed without the fix. The script
`backlog_delays_sent_capsule` exits with 0, and so does its control.

**Cost.** The branch that B3 added.
