# Rebalancing a surge within a second

The leader heard each switch's traffic once a second, averaged it over 2 s, waited for three checks, moved one
allocation and paused for 3 s. It looked only at the busiest switch, so one allocation that no move could help
blocked the relief of all others.

| Part | Before | Now |
|---|---|---|
| Reports | Every second | Every 200 ms above 20,000 capsules/s. An idle switch has no extra wake-up |
| Rate of an allocation | Moving average | The same, clamped to the range of the last three samples |
| Trigger | A timer, for the busiest switch | Each switch's third overloaded report in a row |
| Moves | One in 5 s | Up to four at a time for each switch |

Two samples would be 200 ms faster, but one burst of 200 ms can raise both. The parts were not measured separately:
each of the old ones alone exceeds the second.

In the scripted fleet, surges on two switches beside a busier third settle within 1 s with the minimum of three moves,
and a burst of 200 ms moves nothing. With processes (4 switches at 350,000 capsules/s, four clients for each tenant,
Zipf exponent from 0.5 to 1.2, six cores of a busy machine), the first moves started about 0.3 to 0.5 s after the surge in two
runs. Each run had three moves, one of them after 1.7 s, and no allocation moved twice. A run without the surge had none.

Where a surge run had a p99 of hundreds of milliseconds, the generator's lag was usually as long, and the time in a switch
under 5 ms.

## Saturation below 500,000 capsules/s

A packet rate misses a switch that long programs, unbatched UDP or a shared core saturate.

| Signal | Verdict |
|---|---|
| The thread's CPU time | A polling thread always uses all that it gets |
| The time that datagrams wait, alone | An overloaded host delays every switch, and no move helps. It also names no allocation to move |
| The time that the fair scheduler charges, alone | Six switches saturate one core at a sixth each |
| **Charged time, with a lower threshold while datagrams wait** | Chosen. A switch whose datagrams wait receives nothing, so a saturated fleet moves nothing |

The rate stays as a third trigger, because it acts before saturation. Memory jobs do not count as load, or a storm of resizes would
cause moves. The packet thread wakes the control thread once capsules have taken 30 ms since the last report, so an idle switch no
longer hides a surge for up to 1 s.

`fairness_bench rebalance` starts two tenants with long programs on one of two idle switches. Time until the move:

| Offered, capsules/s | Rings, little other load | Rings, busy machine, two runs | UDP, busy machine, three runs |
|---|---|---|---|
| 40,000 | None; p50 4 us | None | None; none; 894 ms, with a p50 of 28 ms |
| 200,000 | None; p50 5 us | None | 732 ms; none; 684 ms |
| 480,000 | None; p50 11 us | None; 735 ms | 716, 699 and 691 ms |

Two of the runs without a move, both at 200,000, answered only 71 and 93% of the offered rate. Whether their clients or their switch
lacked a core was not established. `surge.toml` was not measured on an idle machine after this change.

## Limits

- Time is measured by tenant, and divided among a tenant's allocations on one switch by their capsules.
- A switch with one dominant allocation keeps those neighbors whose departure would gain under 5%.
