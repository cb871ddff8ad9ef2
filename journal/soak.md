# Soak: does memory grow under churn?

## The 30-minute run

`bench/workloads/soak.toml` (48 switches, 700 tenants, 40 changes/s) at 3,000 capsules/s per switch,
on a machine that builds kept at a load average of 30 to 170. It made 71,734 changes and verified
254 M answers with no wrong answer and no loss notice, and the closing comparison of ledger and switches
found no leaked block. The command still exited with 1, because the starved generator offered 98.2% of
the load.

| Resident MiB | Minute 3 | 9 | 15 | 21 | 30 |
|---|---|---|---|---|---|
| 48 switches | 1,380 | 1,404 | 1,412 | 1,424 | 1,433 |
| 3 allocators | 136 | 144 | 152 | 154 | 154 |
| 3 etcd members | 467 | 513 | 476 | 513 | 506 |

The allocators stop growing once the log of request results is full. The switches gained 0.2 MiB each in
the last 9 minutes. That run cannot tell a leak from growth in the population, which drifted from 700 to
900 tenants: joins and leaves are drawn independently.

## Separating the two

A leak per change shows sooner with more changes on fewer switches: 4 switches and 60 tenants at 200
changes/s for 5 minutes. Each switch sees ten times the changes of the long run.

| Resident KiB | 29 s | 87 s | 174 s | 232 s | 261 s | 290 s |
|---|---|---|---|---|---|---|
| 4 switches | 121,756 | 122,748 | 123,464 | 123,844 | 123,932 | 123,932 |
| 3 allocators | 105,060 | 112,640 | 123,312 | 123,776 | 123,944 | 124,168 |

A switch ends at 30.3 MiB, against 29.9 MiB in the long run, so its size does not follow the number of
changes. The last 23,000 changes added 0.1 MiB to each switch and 0.3 MiB to each allocator. A leak
smaller than about 20 bytes per change on a switch would not show in either run. etcd moves between 590
and 775 MiB for three members with its snapshots and compactions.
