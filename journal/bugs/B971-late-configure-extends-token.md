# B971: a late message extended a replaced token

**Found by** an independent tester, who paused a switch during a second rotation and then removed the allocators' quorum.

**Symptom.** A token with 2 s of grace was refused after a pause of 4 s, and then accepted again for 2 s.

**Cause.** The switch converted every deadline with the send time of the message that carried it, so the message's delay was added. [B52](B52-token-deadline.md) recorded that as a cost.

**Fix.** `ClockOrigin` keeps the earliest recent sample of the allocators' clock from the probes. Configure messages and the updates of former switches are converted with it.
Keeping only each token's first conversion would have missed a move's destination, whose first message can be the late one.

**Test.** `TokenDeadlineTest.MessagesThatWaitedDuringAPauseDoNotExtendIt`. The tester's script passes.

**Cost.** For up to 2 s after the allocators' clock has restarted at an earlier time, a new grace period can end early.
