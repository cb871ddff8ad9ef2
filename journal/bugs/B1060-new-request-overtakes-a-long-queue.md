# B1060: a new request takes freed memory before a queued one of the same size

**Found by** the tester of limits. It is also in release 0.3.0.

**Symptom.** With 700 tenants whose queued requests did not fit, a create that was sent after a delete took its memory in 9 of 10 runs.
An equal request at the head of another tenant's queue went on waiting.

**Cause.** A round tries 32 tenants in each tick, so it took 220 ms. A new request is tried at once.

**Fix.** The queue knows how many free words each head needs at least. When the round must stop, the heads that need no more than
the emptiest switch has take their turns early, in the event that has freed the memory. They have their own 32 attempts and their own slice,
so the larger heads, which may fit after moves or shrinks, keep their rate.

**Rejected.** Holding new requests until the round ends. Under churn a round is always running, so a full queue would delay every create and growth by 1.3 s.

**Still open.** Over 32 heads that are small enough but fit nowhere, as for their racks, use up the early attempts too.
A head that needs moves or shrinks still waits for its turn.

**Test.** `AdmissionTest.ANewRequestOvertakesNoQueuedOneThatFitsAmongManyTenants` fails without the fix, for a create and for a growth.

**Cost.** One scan of the waiting tenants for each release, while over 32 wait.
