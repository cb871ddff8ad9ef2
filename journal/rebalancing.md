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

## Limits

- The trigger is a packet rate. A switch that saturates below 500,000 capsules/s, through long programs or a shared
  core, is not relieved, and only its fair scheduler protects the neighbors.
- A switch with one dominant allocation keeps those neighbors whose departure would gain under 5%.
- A surge from below 20,000 capsules/s takes up to 1 s longer.
