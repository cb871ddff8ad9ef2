# B246: waiting one-way packets expired although the switch was back

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** One-way packets from a 0.5 s pause of the switch never arrived if their sender next polled 3 s later.

**Cause.** That poll found them expired before their first attempt.

**Fix.** Such a packet is sent if its switch is available by then.

**Test.** `LoadBalancerTest.WaitingOneWayPacketIsSentByALatePoll`, which fails with the fix reverted.

**Cost and limits.** It leaves only with that `Poll`, which can be after the channel's timeout.
