# Fairness on UDP, and among memory jobs

All figures are from 12 cores of a busy machine, in runs of 2 s of `fairness_bench`.

## Fan-out

Three tenants forward 100,000 capsules/s each to 64 sleeping endpoints. On UDP a neighbor's p99 was 1.3 to 1.5 ms on
a quiet machine, and 3 ms or more here. A slice was sized by its execution alone, and its sends came later: three in
a turn, which never add up to a debt, or 64 at once when the outbox was full.

The runs in this table had real-time priority, which was a mistake: the kernel stops such a thread for up to 50 ms each
second if another wants its core, and that gave the chosen version p99 values up to 34 ms in later runs. At nice -19
it had 0.26, 0.26 and 0.33 ms.

| Version | Neighbor's p50, us | p99, ms | Others, each |
|---|---|---|---|
| Before | 160 to 420 | 3 to 17 | 87,000 to 100,000/s |
| No slice while the slices' outbox is over a quarter full | 48 to 61 | 2 to 6 | 59,000 to 83,000 |
| Also: single requests join their tenant's queue | 32 to 34 | 0.2 to 9 | 100,000 |
| A third outbox for tenants with fan-out; single requests bypass it | 46 to 75 | 3 to 9 | 37,000 to 100,000 |
| The same; single requests wait too (chosen) | 28 to 31 | 0.21, 0.29, 0.30 and 4.4 | 100,000 |

With one outbox for all slices, a neighbor that a preemption had backlogged waited for the others' sends in each round
of its debt. Twelve sends in a turn instead of three nearly tripled its p50.

At first every pending send counted as fan-out. A tenant with thousands of unbatched clients then stayed in slices,
whose sends no overflow thread shares, and `unbatched.toml` at 200,000/s lost 6 to 10%. Now only forwards count.

A tenant that changes abruptly from few destinations to over 128 still overflows an outbox once for each change.

## Ingress rates

The neighbor's p99 in ms at nice -19, with one core for the switch. It lost nothing.

| Merged by GSO: 1 M/s | 1.5 M | 3 M | Single: 100,000/s | 150,000 | 300,000 | 1 M |
|---|---|---|---|---|---|---|
| 0.59, 0.79 | 0.87, 2.7 | 4.8, 4.8 | 0.39, 0.71 | 0.92, 0.97 | 1.2, 1.4 | 0.24, 0.26 |

The flood queues stay: without them the neighbor lost 90% at 1 M single datagrams/s, and 82% when every datagram was
scheduled instead. So do the overflow threads: without them `unbatched.toml` carried 120,000 of 200,000/s against
190,000, both measured before only forwards counted as fan-out.

## Memory jobs

Jobs took turns one by one, so 300 jobs of one tenant put 300 slices between two of another's. Now tenants take turns,
and it is one slice. Their time is not added to the tenant's debt for traffic: a resize would then push that tenant's
own capsules out of the shared batch, and the job budget already bounds what all jobs take from all traffic.
