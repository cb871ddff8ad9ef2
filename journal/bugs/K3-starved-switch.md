# K3: An unprivileged switch on an overloaded core lost its state

**Found** by a benchmark; see overloaded-hosts.md. The allocator declared a healthy switch down.

**Cause.** Heartbeats and leases need about 0.25% of a core. With a smaller share, the liveness thread waits for seconds,
and from outside that looked like a pause.

**Fix.** The switch forks a monitor, which has its own session and a 100 us time slice, and wakes five times a second. If
the liveness thread has not polled, it reads the threads' states from `/proc`. If one is runnable with an unchanged CPU
time, none is stopped or known to hang, and no signal is pending, it tells every allocator. The leader then restarts
its timeout. Followers keep the newest report: without it, a new leader declared the switch down 8 ms after its election,
on the witnesses' word.

| Option | Why not |
|---|---|
| A session for each switch | Polling switches must yield to each other (sleeping-tenants.md), and it does not help beside hundreds of sessions |
| A short slice for the liveness thread | Measured in overloaded-hosts.md: it gives no larger share |
| A monitor thread | It would share the switch's session, and so its wait |
| A longer timeout | A loss notice is due within 2 s |

**Test.** `test_unprivileged_switch_on_an_overloaded_core`, which starves the monitor too, and
`test_starved_switch_during_failovers`. Both failed without the fix. `test_starved_switch_that_stops_is_reported_within_2_s`
covers SIGSTOP and SIGKILL.

One benchmark run had the tenants in the fleet's session: 6 switches and 105 tenant processes on 3 shared cores. It had no
violation, but verified 28,000 of 150,000 capsules/s, against all of them with two sessions. The monitor saves the state, and
gives the switch no CPU time. So the benchmark keeps two sessions, as `capsule up` does, and
`test_switch_in_one_session_with_busy_processes` covers the other case.

**Cost.** One more process for each switch. A 0.2.0 leader ignores the reports. A hang that begins during starvation is
reported only once the liveness thread has run often enough to see it.

**Two gaps, found by a reviewer.** A killed `capsule-monitor` was not restarted. The switch now checks once a second, and
executes its own program again as the monitor. A monitor also learned no new allocator addresses. It now reports to the last
16 senders of probes too, so it learns of an allocator once that has probed the switch.
`test_starved_switch_whose_monitor_was_killed` and `test_starved_switch_whose_fleet_file_has_outdated_allocator_addresses`
failed without these changes.
