# B242: the pin scan never ended

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** New flows could not bypass after missed updates of the endpoints, or during repeated growth.

**Cause.** After missed versions the scan awaited a pool generation that no process wrote, with an unbounded retry
delay. Every resize restarted it.

**Fix.** After missed versions the scanning process writes the stored pool itself if the switch keeps lacking it. The
delay is at most 4 s. Growth moves pins only to added rows, so the scan continues.

**Test.** `ScanEndsAfterMissedVersionsThatChangedNoPool` and `ScanFindsEveryPinWhileTheTablesGrow` of
`LoadBalancerTest`.

**Second fix.** A shrink still restarted the scan, because it moves pins to rows that have been read. The scan now goes through the hashes in
bit-reversed order, in which every row is one interval at any row count. Each reply shows which interval it covered, so no resize
needs a restart. A pin that was read before a shrink may have been evicted: its flow waits until the next scan, and other flows bypass.
`test_new_flows_bypass_after_repeated_shrinks` in `tests/faults/test_service_known_issues.py` fails without it.
`ScanFindsEverySurvivingPinWhileTheTablesShrinkAndGrow` checks that no pin is missed.

**Cost and limits.** A switch that falls silent delays the scans of the process's other balancers by a timeout.
