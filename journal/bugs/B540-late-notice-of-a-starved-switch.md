# B540: a starved switch that stops could be reported after 2 s

`test_starved_switch_that_stops_is_reported_within_2_s` failed with SIGSTOP in one of four runs under the one lease.

**Cause, by reading.** The monitor process has 1/800 of a core too, so 1 ms of its CPU time can cost it 0.8 s. If it is preempted between its check and its send, a report of
starvation arrives after the stop, and the leader's 1.15 s started again from its arrival. The failed run's logs do not show the arrival times, so this is not proven for that run.

| Option | Result |
|---|---|
| The monitor drops a report that has become old | It can still be preempted between that test and the send |
| A report echoes the leader's latest probe | A starved switch reads no probes, and the monitor has no socket for them |
| A report has the time of its check, and the leader compares the interval between two checks with that between their arrivals | Chosen. It needs no common clock, and covers a delay in the network too |

`DetectionTimeTest.ALateStarvationReportDoesNotDelayTheNotice` delays the last report by 0.9 s. The first report of a leader has no predecessor, and counts from its arrival.
