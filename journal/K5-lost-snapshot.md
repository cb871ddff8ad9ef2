# K5: A clear whose answer was lost could lose its snapshot

**Found** by reading, and later reproduced on real processes. The retry got `UNKNOWN` after 60 s, or after later clears.

**Cause.** The switch dropped the only copy without evidence that the caller had it.

**Fix.** The library sets `hold_snapshot`, and confirms the snapshot with a second request before it returns. For 60 s a
clear that would displace a held snapshot is answered `UNAVAILABLE`, which the replica retries. After that a held
snapshot stays until its space is needed, also beyond its entry in the history and across moves. Protecting every
snapshot for 60 s was rejected: a 10 MiB allocation could be cleared only once a minute.

**Test.** `MemoryCommandTest.HeldSnapshotOutlastsItsLifetimeLaterClearsAndAMove`, which failed without the fix;
`ClearWaitsInsteadOfDisplacingAHeldSnapshot`, `AFullSwitchDropsHeldSnapshotsLast`, and
`tests/faults/test_lost_answers.py`.

**Cost.** One more call and audit line for each snapshot with clear. If a caller dies before it confirms over 6 MiB, the
allocation's next such clear waits for up to 60 s. Three new fields, which 0.2.0 ignores.

**Remaining.** A caller of the gRPC API that does not set `hold_snapshot` has the old limits: its lost answer cannot be
told from a delivered one. That case stays an expected failure. A held snapshot can go after 60 s, or on a switch with
over 116 MiB of them.
