# B194: a leader of 0.2.0 acknowledged half of a resize

Found by the second independent reviewer of the allocator's fixes. The fix of B86 caused it.

**Symptom.** In a rolling upgrade, the leader died during the shrink of a resize in two steps. Its successor ran 0.2.0, and
answered OK although the growth never ran.

**Cause.** 0.2.0 does not know the field that marks the pending growth.

**Fix.** During the first step the operation holds the status `UNKNOWN`, with the advice to resize again. A leader that
knows the field clears it when the growth starts, and one that does not answers with it.

**What remains.** The resize is still half applied in that case, so `old_leader_ends_two_step_resize_early` exits 1: it
accepts only OK or a refusal. Using two steps only once every replica runs this release would close that, and was not built.

**Test.** `AdmissionTest.ALeaderThatDoesNotKnowOfTheSecondStepAcknowledgesNoResize`. It failed without the fix.

**Cost.** None.
