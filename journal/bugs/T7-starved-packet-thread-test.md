# T7: the test of a starved packet thread depended on the scheduler

**Found by** a full `.ci/run`, in which `SwitchNodeTest.AnswersProbesAndKeepsItsLeaseWhileThePacketThreadWaitsForACore` failed
under ASan while the linter ran beside it.

## Cause

The test gave the packet threads `SCHED_IDLE` beside eight busy threads, and needed the kernel to keep them off the core
for 1,344 ms in a row within 15 s. No scheduler promises that. The product was right.

With counters added to the test, under ASan, on three cores:

| Other work on the cores | Result |
|---|---|
| None; a fork loop (the earlier guess); processes that sleep often; processes that migrate | Passed |
| Processes at nice 19, as the linter's are, that sleep often | Failed once. The packet threads ran 34 times and waited for at most 1,224 ms. Every heartbeat showed the lease, and none was older than 41 ms |

## Fix

The test now emulates the wait. The linker wraps `poll` and `pread` in that one executable: a packet thread stops where it
would sleep, and its file in `/proc` shows it as runnable. The expectation is the same: a probe sent a whole fence delay later
is answered, with the lease. Two checks are new:

- Once `/proc` shows the same threads as blocked, the switch must fall silent.
- `ThreadObserverTest` checks that the real kernel reports a preempted thread as the emulation does.

The first attempt wrapped `ppoll`, which the packet thread uses only for timed sleeps, so no thread stopped.

With the starvation rule removed from `ProgressCheck`, the new test fails at that expectation. Beside the processes at nice 19 it
passed 15 of 15 runs under ASan and 10 of 10 under TSan. The product is unchanged.
