# B331: a switch was excluded seconds before it could be declared down

Found by the independent reviewer of the exclusions of B143.

**Symptom.** The allocators lost all switches for 9 s. One switch's link returned 3.5 s after the others. It served nothing for
2.7 s, although it reached every peer and was never declared down.

**Cause.** After an isolation the declaration waits for a further timeout. The exclusion counted only from the switch's last answer.

**Fix.** `DetectFailures` times the exclusion from the later of the two deadlines.

**Test.** `PartitionTest.ASwitchServesUntilItsLinkReturnsAfterAnIsolationOfTheAllocators`.

**Cost.** None.
