# B540: a starved switch that stops can be reported after 2 s

**Open, and not diagnosed.** `test_starved_switch_that_stops_is_reported_within_2_s` failed with SIGSTOP in one of four runs under the one lease. The test is unchanged, and has no expected-failure mark.

**Lead.** The monitor process has 1/800 of a core too. If it is preempted between its check and its send, a report of starvation arrives after the stop, and the leader's wait starts again from there.
A report could echo the latest probe that preceded its check, so that the leader can bound its age.
