# Elastic allocations

## Problem

Memory did not follow demand: in a trial an idle tenant held 900,000 words on each switch while another was refused. The targets, after NetVRM: a scan
gains nothing, a tenant that lies gains at most its fair share, and on a daily cycle hit-ratio goals are met twice as often as with static shares,
with total hits within 5% of the offline optimum.

## What the owner reports

The plan was a curve of gains, from which the allocator would give each block to the highest bidder. That contradicts the bound on lying: the steepest
curve takes the whole switch, and nobody can check a curve. Any use of the reported slopes lets a tenant move memory from one that has less.
So the owner reduces its [curve](cache-hit-ratios.md) to the one number that max-min fairness needs, the size beyond which it gains nothing. The
bidding design was not built.

## The allocator

| Decision | Instead of | Why |
|---|---|---|
| Shares by progressive filling, with real layouts | Dividing the switch's free words | One full stage limits every cache of 20 arrays, and the first to grow would keep it all |
| Shares for each switch | Moves for growth | A move costs both switches a copy, for memory that may be reclaimed a second later |
| The maximum counts toward the quota | Counting the current size | Growth could otherwise make the tenant's own guaranteed request fail, which would need a second kind of reclaim |
| A reclaim runs the request's planner on trial layouts | Shrinking until the request fits | A request that fits nowhere would empty every cache of the fleet |
| It takes 3, 10, 25, 50, 75 or 100% of each surplus on one switch | All of it | The smallest create would empty that switch's caches |

Computing the shares of a full switch took the leader at most 4.6 ms, with 1 to 400 allocations (one run each). It does so at most ten times a second, and only after a change.
A reclaim tries 16 switches first. One that fails has visited every elastic allocation, which was not measured on a large fleet.

216 simulator seeds from 3,000,000 had no violation. They mix elastic allocations with quotas, rack groups, shards, drains, failovers and restores.
The history check on real processes has no elastic tenant.

## The daily cycle

`cache-daily-cycle-study` runs eight tenants' caches on one real switch, in time zones three hours apart. A tenant's reads and active keys
vary tenfold, with Zipf 0.8, and its goal is 90% hits in each hour. An hour is a million reads of all tenants, so warming up weighs far more than in a real day.
The optimum divides the rows anew for each hour, among models that never pay for a resize and have no goal.

Share of all reads that hit, and share of the tenants' hours that meet the goal, with seed 1:

| Rows, and a tenant's peak keys | Static | First version | And the fix of [B680](bugs/B680-row-planner-loses-track-in-a-resize.md) | And a forecast | Optimum |
|---|---|---|---|---|---|
| 16,384 and 4,500 | 89.7%, 63% | | 90.0%, 52% | 90.9%, 81% | 95.0% |
| 16,384 and 5,250 | 87.3%, 54% | 87.8%, 15% | 89.3%, 45% | 89.4%, 57% | 92.2% |
| 65,536 and 18,000 | 89.4%, 59% | 86.9%, 6% | | 89.7%, 30% | 94.1% |

The first version was worse than static shares. The smaller switch was added to tell the cost of warming up from that of the policy: it has four times the reads for each key.
Shrinks cost far more than their evictions, which was B680. After that, a tenant missed its goal in every hour of rising demand, because an estimate describes the last
65,000 reads and new rows are empty. The origin now adds to a rising size its distance from its own moving average.

Seeds 2 and 3 of the first row gave 90.9% and 90.8% hits, with 83% and 80% of the goals. Their static runs and optima were equal to those of seed 1.

- **Total hits** are 2.9 to 4.7% below the optimum, so that target is met. Static shares are 5.0 to 5.6% below it.
- **Goals** are met 1.3, 1.05 and 0.5 times as often as with static shares, so that target is missed. Static shares meet 54 to 63% of them here, which bounds the ratio at 1.6 to 1.8.
  In the second row the desires exceed the switch, and fair shares leave every large tenant just short. In the third, a tenant's hour has about 12 reads for each key, and the
  cache is still filling its new rows when the hour ends.

Not tried: raising the desire by the gap between the model and the real hit ratio, and a day with more reads.
