# B701: a starved switch sent a heartbeat after SIGSTOP

**Found by** `test_starved_switch_that_stops_is_reported_within_2_s`, once in CI. In 159 further runs the notice came 0.9 to 2.1 s after the signal, and twice after more than 2 s.

**Cause.** The kernel gives a process's signal to one thread, here the main one, and the others run on until that one gets a core. A log of the threads' states showed the signal pending for up to 0.7 s,
while the liveness thread ran and answered a probe. The monitor already knew about pending signals, but the switch itself did not.

**Fix.** Before it sends, the liveness thread changes its signal mask and restores it, which makes the kernel deliver a pending signal to this thread. In 256 runs the notice then came within 1.40 s.

**Test.** `SchedulingTest.ThreadTakesAStopSignalThatAnotherThreadCannotHandle`. The fault test is unchanged.

## B702, open: the monitor can starve too

In one of those 416 runs, with 16 at once on 32 vCPUs, the running switch was declared down: its monitor's first report was late, and the second never came. A check takes about 260 us in every 200 ms, which is
all of the 1/800 of a core that the test leaves it. The tenants got a loss notice. `test_starved_switch_whose_monitor_was_killed` once failed on a loaded machine too, probably for that reason.
