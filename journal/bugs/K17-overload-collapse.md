# K17: merged UDP traffic stays below its rate after a stall (open)

**Found by** the project's own [measurements](../switch-turn-cost.md#merged-udp-in-overload).

**Reproduction on four cores.** Use `peak.toml` with three generator threads, 1.5 M capsules/s, and a `pause` of the switch for 80 ms. Such a generator cannot
overload a whole core, so a process that spins for 150 us and sleeps for 100 shares the switch's. The rate fell from 1.5 M/s to
between 1.0 and 1.3 for most of the next 5 s, p50 rose from 0.3 ms to 20 to 70, and the hit rate fell from 50 to about 30%. At 1.1 M/s it recovered.

**Cause.** The queues in the channel and the switch delay the cache's fills and invalidations, so more reads miss, and each miss is more work. That is only
part of it: with short queues and the hit rate restored, the rate stayed an eighth lower. The likely reason is that backlogged tenants run in slices,
which cost more than the shared batch. That was not measured again.

**Attempts,** all in the channel, with one or two noisy runs each. None restored the rate, and none was kept.

| During an overload | M/s after the stall | p50, ms |
|---|---|---|
| Refuse capsules until the channel's backlog and window have drained | 1.03 to 1.45 | 2 to 39 |
| A backlog of 256 capsules | 1.11 to 1.35 | 12 to 40 |
| That, and the window shrinks at 2 ms of queue | 1.22 to 1.36 | 3 to 6 |
| Once the switch's own replies have been late for 20 ms, refuse capsules beyond 16, 32 or 64 datagrams in flight | Mostly 1.2 to 1.4 | 1 to 3 |
| At that sign, refuse all capsules for one or two round trips | 1.02 to 1.38 | 1 to 5 |

The last two also refuse an origin's invalidations, and 900 to 36,000 cache operations in a run were declined.

**Test.** `tests/faults/test_rate_after_stall.py` is an expected failure. It bisects for the capacity of its cores, and may pass if no rate is close
enough. On four cores, 1.8 M/s fell to 1.1 after the pause, and 1.6 M/s recovered. The hypervisor withheld 3 to 5% of the time, and a
run without the pause also fell, from 1.9 M/s to 0.9.

**Later.** [Credits](../credits.md) bound the queues, but the test has failed once since and is still an expected failure.
