# B194: a leader of 0.2.0 acknowledged half of a resize

Found by the second independent reviewer of the allocator's fixes. The fix of B86 caused it.

**Symptom.** In a rolling upgrade, the leader died during the shrink of a resize in two steps. Its successor ran 0.2.0, and
answered OK although the growth never ran.

**Cause.** 0.2.0 does not know the field that marks the pending growth.

**Fix.** A resize takes two steps only once every allocator's heartbeat says that it can finish one. Until then it is
refused, as by 0.2.0, with the advice to send two requests. An allocator that restarts while another is down learns the
fleet's state from the rest.

**First attempt.** During the first step the operation holds the status `UNKNOWN`, with which a leader of 0.2.0 answers.
That left the resize half applied. It stays for an allocator that is downgraded during such a resize.

**Test.** `HeartbeatTableTest.AResizeInTwoStepsNeedsEveryAllocator` and
`AdmissionTest.ALeaderThatDoesNotKnowOfTheSecondStepAcknowledgesNoResize`. The first fails if the heartbeats
are ignored. On real processes with one allocator of 0.2.0
the resize was refused. It was granted after that one's upgrade, and also while it was down.

**Cost.** Two fields in the heartbeat, and that refusal during a rolling upgrade.
