# Consolidation: spare switches for large requests

**Problem.** Placement spreads allocations, and a request moves at most one neighbor. At 70% full no switch has room for a large
request, although the fleet has 14 switches' worth of free memory. `growth.toml` had its first refusal at 71-75% full.

**Design.** The spares are defined as the emptiest switches, so nothing is stored and a new leader needs no state. Placement uses them
last. A background move always goes from an emptier switch to a fuller one, which raises the sum of squares of the used blocks, so
moves end. A destination stays below the loads at which rebalancing starts.

## Policies in simulation

`consolidation_benchmark`, seeds 1 to 3, each with three size distributions and about 13,500 joins and growths for each utilization.
Copies are words for each word granted, by requests plus in the background.

| Spares | Sources | Requests for each move | Refused at 80% | Refused at 90% | Copies at 80% | Copies at 90% |
|---|---|---|---|---|---|---|
| 0 | | | 0.71-0.83% | 1.63-2.28% | 0.28 | 0.68 |
| 1 | 1 | 2 | 0.12-0.19% | 0.66-1.00% | 0.39 + 0.22 | 0.85 + 0.48 |
| 2 | 2 | 2 | 0-0.01% | 0.09-0.14% | 0.45 + 0.29 | 0.94 + 0.71 |
| **2** | **8** | **2** | **0** | **0** | 0.47 + 0.43 | 0.98 + 1.31 |
| 2 | 8 | 8 | 0.01-0.02% | 0.25-0.47% | 0.46 + 0.37 | 0.88 + 0.63 |
| 4 | 4 | 2 | 0 | 0-0.01% | 0.58 + 0.39 | 1.12 + 1.39 |

Two spares and eight sources is the only row without a refusal. With seed 1, four spares with 16 or 48 sources only copied more
(1.20 + 1.88 at 90%). The simulation has one request at a time and instant moves. It does not reproduce the 23% of refusals that an
earlier study saw at 86-91% with many changes in flight.

## Real processes

On a quiet 32-vCPU machine, `growth.toml` for 55 s, without and with consolidation in turn. Every run passed its checks, P4 included.

| Seed | First refusal, without | With | Refused joins and growths, without | With | Utilization, without | With |
|---|---|---|---|---|---|---|
| 1 | 71% | 85% | 16 of 1,311 | 3 | 79% | 80% |
| 2 | 73% | 82% | 52 of 1,337 | 38 | 84% | 86% |
| 3 | 75% | 92% | 39 of 1,330 | 34 | 84% | 87% |

In three alternating runs of `tenants.toml`, the p99 at 10.8 M/s was 0.52 to 0.77 ms without and 0.55 to 1.36 ms with it, and saturation 21 to 25 against 17 to 25 M/s.
The worse runs of both were those with steal, so that neither shows nor excludes a cost.

Earlier, on a busy machine:

`growth.toml`, 1656e0c5 against this change, side by side on the same 8 cores.

| Seed | First refusal, before | After | Refused in the run, before | After | Utilization at the end, before | After |
|---|---|---|---|---|---|---|
| 1 | 71.4% | 90.2% | 29 | 21 | 89.3% | 92.9% |
| 2, overloaded | 73.4% | 81.7% | 56 | 73 | 89.6% | 91.0% |
| 3, overloaded | 74.8% | 85.1% | 60 | 66 | 91.5% | 91.6% |

Seeds 2 and 3 ran as four fleets at once. All four runs failed as too overloaded to judge P4, and they refused more requests in total
with consolidation than without. They made 244 and 186 consolidation moves, against 722 with seed 1. The likely cause is that a switch
with delays is no destination. No run had a wrong answer.

**What failed.** With 3,000 unpaced ageing changes in a few seconds, and then traffic on an overloaded machine, the first refusal
stayed at 69%: 20 moves a second cannot follow 1,000 changes a second.

## At 90% full

`growth.toml` never stays at one utilization, so `full.toml` holds 90% for 60 s. With the first policy the emptiest switch was 46 to 80% full
most of the time. The cause was the rate, not the choice of moves: a move was checked only every 50 ms, which gave 12 a second, and a replay of the workload's
shapes through the planner refused 0.6% at that rate and nothing at twice that. The replay had six seeds and about 6,700 joins and growths:

| Change, by itself | Moves for each change | Refused at 90% | At 92% | Background copies at 90% |
|---|---|---|---|---|
| First policy | 0.3 | 0.64% | | 1.43 |
| **A move every 20 ms instead of 50** | 1.25 | 0 | 0.38% | 2.56 |
| **Sources beyond the spares only while no spare is empty** | 1.25 | 0 | 0.48% | 1.82 |
| Evictions that make room for a spare's stuck resident | 1.25 | 0 | 0.24% | 2.34 |
| The largest possible move of all sources | 1.25 | 0 | 0.39% | 2.66 |
| 4 sources | 1.25 | 0 | 0.77% | 2.26 |
| 32 sources | 1.25 | 0 | 0.35% | 2.78 |

The two bold rows were kept. Evictions for stuck residents gain little, and lose the proof that moves end. A switch with delays is now a destination
below 10,000 capsules/s, where placement ignores rates too. That gain was not measured by itself.

Real processes, seeds 1 to 3, in the 60 s at 90%. The first two rows ran side by side on the same 8 cores, which overloaded them.

| | Refused | Copies for each word granted | Last move after the changes | Bystanders' p99 |
|---|---|---|---|---|
| Before | 14, 24 and 16 of about 1,180 | 1.5-1.9 | 2.3-3.0 s | Noise of several ms |
| After | 8, 4 and 7 of about 1,160 | 2.9-3.0 | 0-0.3 s | Noise of several ms |
| After, alone | 5, 2 and 1 of about 1,110 | 2.7-3.0 | 0-0.5 s | +0.5, +0.2 and +1.5 ms |

So a third of the refusals costs 1.7 times the copies. No run had a wrong answer or a proven violation of P4, but the host took 3 and 6% of the CPU in the last two,
and the third estimate is above the limit of 1 ms. One earlier run of the first policy met a stall of the whole machine and is left out. It refused 3.5%.

## In the simulator and the history check

Seeds from 2,000,000 have 18 switches that are 60 to 95% full, with shards, rack groups, a quota, drains and every fault. Half restore a backup of a random step and
continue. They check the rack groups and quotas of the stored ledger, that sets are whole, and that consolidation ends. 384 seeds had no violation.
The history scenario `consolidation` first ran almost none: its back-to-back drains each began a fill, to which consolidation yields. It now adds switches without one.

## Open

- The effect on the main job is not measured. Its fleet is 70% full, so it gets spares while its tenants are created. Its traffic then
  exceeds the load limits, which ends consolidation but leaves the allocations on fewer switches.
- A fleet that is small, less than half full or busy has no spares. It [makes room after a refusal](bugs/K23-refusals-with-free-memory.md).
- The number of spares and the rate of moves do not grow with the fleet.
