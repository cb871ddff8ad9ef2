# Checking every answer at 14 M capsules/s

## Problem

The benchmark must check every answer against a model, with about 2 us of CPU per capsule for the whole
machine, 700 tenants with a million keys each, runs of 30 minutes, and capsules that execute in any
order. A check that raises false alarms is as useless as one that misses errors.

## Models

A history checker that searches for a linearization is too slow here. Each model instead takes a
snapshot of what is known when a capsule is submitted, and compares the answer with that snapshot and
with what has been sent since. That is constant time and needs no order among capsules in flight.

| Choice | Alternative | Why |
|---|---|---|
| A cache value is a function of tenant, key and version, and contains the version | Store the values | 8 bytes of state for a key instead of 128, and torn or foreign values fail the comparison |
| Only the 16,384 most frequent keys have versions; a write to another key stores the same value | Versions for all keys | 350 caches of a million keys need 4 GB, and a hash table grows without bound in a soak. The switch's work is the same either way, and the mean cache has fewer rows than that |
| Heavy hitters return an exact total, which must lie between the capsules answered and sent | The count-min error bound | That bound is probabilistic and, with small tables, far too loose to see one repeated write. A test adds a single foreign count and the run fails |
| After a shrink, only the flows whose hashes it reported may change backend | Allow as many changes as it reported evictions | Two packets of one flow in flight could count one eviction twice |

## Bystanders

P4 is about the worst of 700 tenants on a machine that stalls for tens of milliseconds. The obvious
statistic, the largest difference of two p99 values over the whole run, measures only which half of the
run the stalls fell in: a stall of 100 ms is over 1% of the capsules of a 10 s run.

Churn is therefore confined to one randomly chosen window of each pair, the pairs are assigned to 20
blocks, and each block gives one difference. The report has the largest median, and beside it the
largest median *decrease*, which churn cannot cause and which so shows the noise. The verdict uses a
sign test with a Bonferroni correction. It needs no assumption about the distribution, where a t test
would be wrecked by the stalls. 20 blocks is about the fewest for which 2^-20 times 1,400 tests stays
well under 1%.

The costs:

- Within a churn window changes come at 2.2 times the stated rate, so the comparison is harsher than the
  workload. `interleave = false` gives a steady rate and no comparison.
- The test proves an effect only if nearly every block shows it, so it has little power on a noisy
  machine. On an overloaded generator the medians were +67 ms and -68 ms, and rightly proved nothing.

## Offered load

Dividing the capsules sent by rate times duration would fail a short Poisson run by chance: 1,000
capsules have a standard deviation of 3%. The ratio is instead over the arrivals that the process
actually scheduled.

## The generator was the limit on churn

With 6,000 tenants the run reached only 913-1,032 of 2,000 changes/s, which looked like the allocator's
limit. `perf` showed the generator instead: each join and leave rebuilt a thread's tenant set under one
mutex, with a `pow` and a shared pointer copy, so two cache misses, for each tenant. With weights kept
in an array and plain pointers, retired by version, the same run reached 1,536 changes/s (shared
machine, load average 33).

## Two cores

On 2 cores the command test with churn failed 16 of 30 runs: churn was proven to raise the bystanders' p99 by
1.0 to 4.9 ms. The check was right. One change runs in three allocators and three etcd members at once, which
occupies both cores while a switch waits. Under light traffic on 2 to 4 cores, the command now gives the control
plane half of the cores and the switches and workers the other half, as it already did on large machines. The
unchanged test then passed 30 of 30 runs. A local cluster from `capsule up` has no such separation, so the promise
needs allocators on cores or hosts of their own.

`demo.toml` at 80,000 capsules/s was too heavy for that separation. It saturated 2 cores, with a p99 of 16 to
99 ms, and broke the same promise in 2 of 16 runs. That limit remains. The demo now offers 16,000 capsules/s, and
passed 24 of 24 runs on 2 cores.
