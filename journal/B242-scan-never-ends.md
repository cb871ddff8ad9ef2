# B242: the pin scan never ended

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** New flows could not bypass after missed updates of the endpoints, or during repeated growth.

**Cause.** After missed versions the scan awaited a pool generation that no process wrote, with an unbounded retry
delay. Every resize restarted it.

**Fix.** After missed versions the scanning process writes the stored pool itself if the switch keeps lacking it. The
delay is at most 4 s. Growth moves pins only to added rows, so the scan continues.

**Test.** `ScanEndsAfterMissedVersionsThatChangedNoPool` and `ScanFindsEveryPinWhileTheTablesGrow` of
`LoadBalancerTest`.

**Cost and limits.** A shrink still restarts the scan. A switch that falls silent delays the scans of the process's
other balancers by a timeout.
`test_new_flows_bypass_after_repeated_shrinks` in `tests/faults/test_service_known_issues.py` is an expected failure for
the shrinks. It passes with growth in their place.
