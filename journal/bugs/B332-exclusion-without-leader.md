# B332: a short pause stopped switches until there was a leader

Found by the independent reviewer of the exclusions of B143.

**Symptom.** A switch paused for 0.8 s, and the allocators died before it answered again. It reached all peers but served nothing.
In a cell of two the healthy switch stopped too.

**Cause.** The exclusion began after 0.55 s of silence, and only a leader's probe ended it.

**Rejected designs.** An exclusion cannot expire: the leader may have declared the switch down and then lost all its links.
An exclusion that begins only at the timeout withholds the loss notices of two crashes 1 s apart in a cell of three.

**Fix.** The exclusion has two stages. In the first (`suspected_switch_ids`) the peers give *conditional* grants, which count
only if every peer grants. The final one begins after 1.1 s of silence, which a pause under 1 s does not reach, and there the peers refuse.
A declaration needs most peers in the first stage, as before, and one peer in the final stage. So grants from all peers prove that
the switch had not been declared down when it asked. For the same reason a switch counts the grant of an excluded peer if all
its peers grant, which keeps the healthy switch of a cell of two serving.

**Test.** `PauseWithoutAllocatorTest`. `AllocatorIsolationTest` checks that a lost epoch stops although its switch reaches every peer.

**Cost.** A declaration waits for one more answer, at most a round of probes. Two additive fields. In a cell of two, a crash gets no
notice if the other switch fails before that answer (K20).

**Open.** A switch still pauses, intact, until there is a leader, if the allocators fail after 0.55 s of its silence and it also
misses a peer, or if they fail in the final stage. The missing peer may be the one that confirmed the final stage, so the switch cannot know that it is up.
Take a cell of three in which one switch falls silent, and a second one 1 s later. If both crashed, the first needs a loss notice. If they
are cut off together, they see the same as after a pause and a crash of the allocators and of the third switch. So the notice, the end of
the lost epoch, or the service must give way. In the final stage, the peers cannot know whether the leader got their answers.
`ASwitchServesIfTheAllocatorsAndAPeerFailAsItsPauseEnds` is the expected failure.

**Failed attempt.** The first version delayed a notice to 2.0 s if the leader was briefly isolated just before the final stage
(`ABriefIsolationOfTheLeaderDoesNotRestartTheTimeout`). A timeout that ended before the isolation was noticed now gets no extension.

**Ended by [one lease](../one-lease.md).** An exclusion now begins only after 1.15 s of silence, which exceeds every harmless pause, and there are no conditional grants. `ASwitchServesIfTheAllocatorsAndAPeerFailAsItsPauseEnds` was the expected failure.
