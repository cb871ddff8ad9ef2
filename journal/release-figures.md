# The figures of release 0.1.0

These were measured up to commit b6c482b, with wire format 1 and tenants that share sockets, on a 32-vCPU AMD EPYC virtual
machine. `baseline` is commit e635483. Bold figures missed their target.

## The main job

`capsule bench bench/workloads/tollgate.toml`: 48 switches, 3 allocators, 700 tenants of three services,
Zipf keys and 40 changes/s for 30 s. The generator, the origins and the backends are on the same machine.
`aged.toml` makes 7,000 changes first. For the comparison of bystanders, all changes fall in half of the time, at 80/s, or at
400/s in `aged-churn.toml`. Those two ran three times each with lognormal, Pareto and bimodal sizes.
Each run verified 14.4 M capsules/s with no loss and no wrong answer, 1.2 M for each switch core.

| | Target | `tollgate.toml` | `aged.toml` | `aged-churn.toml` | The same at 7.2 M/s, 3 runs |
|---|---|---|---|---|---|
| Steal, % | | 0.3, 0.5, 0.8 | 0.0 | 0.0 | 0.0 |
| p50, ms | | 0.28-0.29 | 0.24-0.25 | 0.24-0.26 | 0.26 |
| p99, ms | 1 | 0.66-0.70 | 0.53-0.57 | 0.56-0.63 | 0.63-0.64 |
| Resize, p50, ms | | 4.4-4.8 | 3.2-3.6 | 3.8-4.2 | 3.8-3.9 |
| Resize in place, p99, ms | 10 | **13, 15, 18** | 7.0-**14.5**; 5 of 9 meet it | **11.0-14.6** | **12-18** |
| Resize with a move, p99, ms | 50 | 31-43 | 16-35 | 30-42 | 21-38 |
| Move pause, p99, ms | 1 | 0.27-0.31 | 0.20-0.31 | 0.25-0.30 | 0.17-0.19 |
| Worst bystander's p99 increase, us | 200 | 185, **552, 338** | 78-118 | 176-**288**; 2 of 9 meet it | 65-77 |

The pause runs from the seal to the destination's activation. It omits the client's redirect.
Even without steal, this machine [stops its control cores](resize-tail.md) for 5 to 19 ms about once a second,
which is a large part of the tail in place. In twelve more runs at 2 to 17% steal, p99 was **1.2 to 121 ms** and resize p99 in place
**36 to 134 ms**. The worst run on record at such steal had **664 ms**, and one lost **0.09%**.

| Offered, for 6 or 8 s | Verified/s | p99 | Steal |
|---|---|---|---|
| 21.6 M/s | 21.6 M | 0.91, **1.4, 33 ms** | 0.3, 1.0, 3.9% |
| 28.8 M/s. Each run exits 1 | **28.4, 28.3, 27.9 M** | **0.65-0.88 s** | 0.4, 1.0, 3.0% |
| 48 M/s, to saturate | 33.2, 30.3, 29.5 M; 2.3-2.5 M for each switch core | | 0.9, 1.0, 3.2% |
| The same on [`baseline`](baseline.md), alternately | 7.7, 8.5, 6.9 M; 0.74-0.80 M for each switch core | | |

The ratio of the medians to `baseline` is 3.9, and 3.0 for each switch core.

### Roofline

A loopback send costs 4.5 us whatever its size, and a batch of 64 needs about 5: the request, the reply,
two forwards and the endpoints' answers. That is 0.35 us for each capsule, or 91 M/s on 32 cores with no
other work. At saturation a capsule costs 0.56 us in the generator and at most 0.43 us in the switches.

## Scale and faults

No run had a wrong answer or a violation. Steal was at most 0.3%, except for 1.9% in the first run of 200 switches.
The target for resize p99 is 50 ms.

| Workload | Tenants | Changes/s | Verified/s | Resize p99, ms | Only those with a move |
|---|---|---|---|---|---|
| `switches-48.toml` | 960 | 96 | 0.24 M | 13, 8, 10 | 28, 28, 20 |
| `switches-200.toml` | 4,000 | 396 | 1.00 M | 39, 28, 30 | **95, 82, 115** |
| `switches-1000.toml`, 60 s | 20,000 | 1,995 | 0.20 M | **50**, 31, 35 | **122, 63, 84** |
| Then 10 s in which a rack dies | | | | 35, 32, 37 | **71, 65, 70** |
| Then 15 s in which an allocator dies | | | | **288, 73, 352** | **389, 110, 405** |
| `small-tenants.toml`: one cell of 48 | 6,000 | 2,004 | 4.80 M | 16, 15, 17 | 38, 32, 40 |

With 1,000 switches, the rack's last loss notice took 0.73-0.77 s. The allocator's cells answered a status call
again after 0.25-0.61 s, and the longest resize around that took 0.32-0.67 s. At 7 to 12% steal, resize p99
in the first 60 s was **84-640 ms**.

`faults.toml` applies every fault kind at 14.4 M/s. In each phase the p99 of answered capsules was 0.54-0.84 ms.
The busiest switch's death cost 0.3-1.0% of its phase's capsules, the leader's none, and a rack killed with the
leader 1.6%. The longest resize took 0.32 s when the leader died, and 0.77 s with the rack. The last loss notice
took 0.84 s.

| One switch through the client library, with 1 change/s, for 4 or 5 s | Verified/s | p99, with no loss |
|---|---|---|
| `peak.toml` held at 4 M/s | 4.00 M on one core | 0.61-0.74 ms |
| The same on a slower host, six runs | 4.00 M on one core | 0.84, 0.96, **1.04, 1.14, 1.29, 1.66 ms** |
| `unbatched.toml`: 4,096 sockets | 300,000 | 0.55-0.65 ms |
| `flood.toml`: the neighbors | 300,000 | 0.68-0.71 ms |
| `unbatched-flood.toml`: the neighbors | 300,000 | 0.68-0.70 ms |

On a busy host the first and third workloads had a p99 of **up to 7 ms**, and the last **1.5 ms**.

One run of `soak.toml` on 8 vCPUs answered 2,592 M capsules correctly through 71,731 changes, and leaked no
block. From minute 18 to 30 the population grew by 12%, the switches' memory by 0.9% and the allocators' by
2%. The [journal](soak.md) has the series.

Elsewhere: [refusals and fragmentation](../docs/placement.md#against-contiguous-allocation) and the
[memcached front end](../docs/memcached.md#performance).

## One switch

`socket_bench` loads one packet thread with 15 tenants (cache, balancer and sketch programs of its own),
Zipf 0.99 keys and no churn, for 1 s. Server CPU includes its kernel time. Saturated, in a closed loop:
`build/bin/socket_bench SERVER --batch N --window 8`

| Capsules per send | Echo server, M/s per core | Switch, M/s per core | Switch p99 |
|---|---|---|---|
| 1 | 0.14-0.16 | 0.24-0.29 | 0.22-0.26 ms |
| 8 | 1.05-1.24 | 1.38-1.54 | 0.28-0.29 ms |
| 32 | 3.7-4.1 | 3.3-4.3 | 0.40-0.49 ms |
| 64 | 5.7-7.2 | 5.2-7.4 | 0.39-0.71 ms |

The echo server is the roofline: it returns each send unread. The switch passes it on small batches because
it merges the replies to several queued sends.

In nine alternating pairs, cache reads of 128 B values (`--cache-only`) reached 5.6-7.9 M/s per core. One
memcached worker reached 1.35-1.60 M/s with `--batch 400`, and less with 100. The median ratio is 4.5.
**Two pairs had 3.96 and 3.99; the target is 4.**

Unbatched (`--batch 1 --sockets 2048 --threads 12 --rate 600000`), a switch holds 600,000/s without loss on
5.7-6.2 cores, at a p99 of 0.54, 0.56 and **1.02 ms**.

In `capsule bench` with polling off, a tenant's own sketch runs at 2.9-3.5 M capsules for each CPU second, and
the built-in one at 3.3-3.8 M. An idle switch in a fleet of 48 with 700 tenants uses 0.5% of a core.

The journal compares [interpreter schedules](interpreter.md),
[groups of capsules](capsule-groups.md), [designs for unbatched traffic](unbatched-traffic.md)
and [flood isolation](flood-isolation.md).

## Between machines

63 virtual machines at MTU 1500: 3 allocator hosts and 12 load hosts with 8 vCPUs, and 48 switch hosts
with 2. User-space tunnels join them, with a round trip of 2 to 3 ms, and processor speed varies by up to
a factor of 2, so these figures measure that network more than the switch. Each load host runs
`capsule bench FILE --profile P --shard I/12 --start-at T` for 15 s, with 700 tenants and 40 changes/s in
all, `max_fill_us = 1000` and 3 generator threads. Each row is one run, and latencies are the median and
the worst of the 12 hosts. No run had a wrong answer. [The journal](multi-host.md) has more.

| Offered/s | Verified/s | Not answered | Mean batch | p50 | p99 | Resize p99 | Move pause p99 |
|---|---|---|---|---|---|---|---|
| 1.44 M | 1.44 M | 0 | 26 | 2.4, 5.2 ms | 6.5, 16 ms | 23, 62 ms | 2.1, 3.5 ms |
| 9.60 M | 9.59 M | **0.06%** | 61 | 2.7, 7.7 ms | 21, 88 ms | 25, 45 ms | 2.3, 3.3 ms |
| 14.40 M | 14.17 M | **1.6%** | 64 | 3.7, 26 ms | 47, 224 ms | 38, 1,267 ms | 2.3, 6.0 ms |

**The limits of 1 ms for p99 and for a move's pause are missed**: both are below one round trip here. With
1% packet loss on every host, none of 787 moves failed, and the worst host's pause p99 was 7.5 ms.

Faults in two runs at 1.44 M capsules/s, timed from the start of the fault command:

| Fault | Last loss notice |
|---|---|
| A switch loses power | 0.70 and 0.76 s |
| A switch is paused for 3 s | 0.71 and 0.79 s |
| A switch is cut off from all nodes, but not from clients | 0.88 and 0.95 s |
| A rack is cut off | 0.91 and 0.94 s |
| The leader is cut off (one run) | None. Resize p99 was 0.67 s on the worst host |
| The leader and a switch are cut off together (one run) | 0.97 s. The new leader took 0.77 s |
| The allocators do not hear a switch for 4 s | None: its witnesses still hear it |
| All allocators lose power | None. A leader was back 2.4 s after the restart |
| All nodes lose power (one run) | 3.1 s after the restart. Every acknowledged allocation returned |

Three rolling upgrades of the allocators and all 48 switches, under the same load, lost none of 641 M
capsules and caused no loss notice. All 144 drains finished, in 0.2 to 0.6 s.

With 1,008 switches, the last loss notice arrived 0.93 s after a host's 21 switches lost power. One run of
`switches-1000.toml` on 23 hosts, with a tenth of its capsules, had a **resize p99 of 51 to 97 ms**. The longest
resize took 0.45 and **1.07 s** around two kills of an allocator, 0.84 s around a power loss, 0.79 s around a
partition, and 0.34 s while cells were handed back.

## Failover

`build/bin/control_bench` sends resizes in an open loop, with no capsules. With `--faults N` it fails the
leader of cell 0 together with the etcd leader, and records the longest call around each fault. These runs
had 2 to 8 cores of a machine that other work shared. No call failed.

| `--switches 4 --tenants 100 --rate 50 --fault`, 5 to 14 faults | Median | Maximum |
|---|---|---|
| `kill` | 462 ms | 557 ms |
| `pause` | 471 ms | 538 ms |
| `partition` | 464 ms | 476 ms |
| `wipe_disk`, with 8 cells | 420 ms | 500 ms |
| `terminate` (SIGTERM, as in a rolling upgrade) | 63 ms | 88 ms |

In the history check, which combines faults under load, the slowest failover took 0.87 s.

With `--switches 48 --tenants 700`, resize p99 was 9.3 ms at `--rate 40` and 9.1 ms at 400, in one run of 15 s each.

The journal has the [failover experiments](store-failover.md) and the
[latency of one change](change-latency.md).
