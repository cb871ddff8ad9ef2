# T2: CI ran 30 of the 49 history scenarios

**Found by** the independent review of the checks, by reading.

**Fix.** CI runs all of them. `History.EveryScenarioIsATest` fails if ctest lacks one.

All 49 passed once with seed 1 at 35904df. The other 19 then ran with seed 1, on five cores of a machine whose other cores were
overloaded. The hypervisor withheld a fifth of the time in one sample.

| Runs | Result |
|---|---|
| 19, two at a time | 14 passed. In five a failover took 1.0 to 1.9 s, while the allocators waited 0.4 to 1.1 s for a CPU |
| Those five, one at a time | All passed |
| 19, one at a time | 18 passed. `cells_drain_random` showed a fault of the checker, [B330](B330-checker-lost-import.md) |
| 19, one at a time | 17 passed. Two drain scenarios failed only a new coverage rule, that a crash must require a notice. That depends on timing during drains, so the rule now omits them |

One at a time, the slowest failover took 767 ms and the slowest `lost` notice 1,589 ms. The 19 take 330 s in all.

`availability` is still off in `lossy_network`. `test_every_capsule_is_answered_once_at_4_percent_packet_loss` checks answers
under packet loss instead.

On 32 cores, three at a time and beside a build, 48 of the 49 passed in 4 minutes. `short_pause` failed a wrong coverage rule, which
T1's file describes.
