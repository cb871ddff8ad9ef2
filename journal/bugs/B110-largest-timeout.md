# B110: With the largest timeout every call failed

**Found** by the independent tester of the clients. `milliseconds::max()` made each call fail at once.

**Cause.** The conversion to nanoseconds overflowed.

**Fix.** `Connect` caps `timeout` and `probe_interval` at 100 days.

**Test.** `ClientTimeoutTest.LargestTimeoutAndProbeIntervalWork`. It failed without the fix. The script
`client_with_maximum_timeout_fails_every_call` exits with 0, and so does its control.

**Cost.** None.
