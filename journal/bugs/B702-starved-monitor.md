# B702, L2, L10, J7: the monitor of a starved switch could starve too

**Found by** repeated runs of the starvation tests, once in 416 ([B701](B701-heartbeat-after-a-stop-signal.md)), and raised again by an audit.

**Symptom.** A running switch was declared down, because its monitor's reports were late.

**Cause.** The monitor reported from within a CPU share. In the tests' 1/800 of a core, `schedstat` showed 150 to 200 us of CPU time for a check and then 60 to 80 ms
of waiting: 400 times as long. One check that is charged 2.5 ms, as when the hypervisor preempts it, thus delays the next beyond the timeout. That would explain why
the tests disturb each other although they have separate cores. Under systemd the monitor is also in the switch's cgroup, where the packet thread uses up their common share.

| Option | Verdict |
|---|---|
| A real-time policy for the monitor | Chosen. It runs before every session and cgroup, and needs only `RLIMIT_RTPRIO` of 1, which the unit sets |
| Reports from the supervisor | It is an ordinary process on the same host, with the same share as any other |
| A cheaper check | It does not help against one check that is charged too much |
| Hold the fence until the monitor reports the end of the starvation | A starved host that loses power would get no notice in time, and the first report can be late too |
| The kernel's answers to TCP | They continue for a stopped or hung switch, which must be fenced |

**Fix.** The monitor asks for `SCHED_FIFO` at the lowest priority. A switch that replaces a killed monitor asks for it too, so the new one loads at once.

**Test.** `test_monitor_does_not_wait_for_the_share_of_its_switch`: in 4 s the monitor waited 0.93 s for its core before, and under 0.1 s now.
`test_unprivileged_switch_on_an_overloaded_core` takes the policy away again, so it tests what it did before.

**Cost.** The monitor preempts other threads of its core for about 20 us every 200 ms, and for 170 us while its switch is starved.

## The rest cannot be fixed within P5

Without that limit or root, no process of the host is outside the shares. Take two runs in which the switch and its monitor get no CPU time for 2 s.
In the second, the switch gets SIGKILL at the start. A process needs CPU time to exit, so its sockets stay open, and the monitor does not run to see the signal.
The host therefore sends the same packets in both runs. P5 requires `lost` within 2 s in the second, so the allocators must send it in the first too, and a notice cannot be taken back.

It was measured with both processes at nice 19, beside eight busy ones at nice -20, three times for each row:

| Monitor | Switch | Datagrams from the host in 2 s | TCP data, FIN or RST | A new connection after 2 s | The process after 2 s | Epoch |
|---|---|---|---|---|---|---|
| Ordinary | Runs | 0, 3, 0 | 0 | Accepted | Runnable | Lost |
| Ordinary | Killed | 0, 0, 0 | 0 | Accepted | Runnable | Lost |
| Real-time | Runs | 30, 33, 33 | 0 | Accepted | Runnable | Kept |
| Real-time | Killed | 0, 0, 0 | 0 | Accepted | Runnable | Lost |

| Further idea | Why it fails |
|---|---|
| Wait while the host's kernel answers, unless the monitor reports a stop | The second row gets no notice in time |
| The kernel sends reports from timers that the switch has set | They continue in the second row too |
| Several monitors, each with its own session | They raise the load at which all are late, and share one cgroup. The two runs remain |
| Refuse to start without the privilege | No ordinary user could run a fleet |

J7, on a host with heavy steal, is the same pair of runs one level down: a virtual machine that does not run for 2 s sends what one without power sends. No policy inside it helps.
That one run was not diagnosed, so steal remains only its likely cause.

`test_unprivileged_monitor_that_waits_for_its_share` is the expected failure, and the starvation tests keep their lock.
