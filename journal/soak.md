# Soak: does memory grow under churn?

## The first 30-minute run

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

## Two runs on idle machines

Build `40630af`, after the RPC transport, the allocator's threads and the client's channel had been
replaced. Each run had a virtual machine with 8 vCPUs to itself, and was sampled every minute.

### `soak.toml` unchanged

It exited with 0. All of the load was offered, and all 2,592 M capsules (1.44 M/s) got a correct answer.
There were 71,732 changes, no failed request and no loss notice, and the closing comparison found no leaked block.

| Minute | 3 | 9 | 12 | 18 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|
| Allocations | 728 | 660 | 733 | 815 | 790 | 809 | 899 | 902 |
| Requested words, millions | 45 | 39 | 47 | 53 | 50 | 46 | 52 | 54 |
| 48 switches, resident MiB | 1,442 | 1,457 | 1,465 | 1,494 | 1,490 | 1,489 | 1,495 | 1,507 |
| 3 allocators | 96 | 103 | 107 | 109 | 109 | 109 | 110 | 111 |
| 3 etcd members | 423 | 417 | 423 | 448 | 433 | 414 | 442 | 464 |
| One member's database file, MiB | 10.2 | 15.3 | 17.5 | 18.9 | 18.9 | 18.9 | 18.9 | 18.9 |
| Keys in the store | 2,761 | 4,885 | 5,625 | 5,792 | 5,779 | 5,802 | 5,952 | 5,985 |

The log of request results is full after 11 minutes. From then on the keys and the allocators follow the
population. From minute 18 to 30 a switch gained 0.27 MiB, while the population grew by 11%.

### Ten times the churn

The same file at 400 changes/s and a third of the packet rate made 717,727 changes. Its population rose
and fell again, which the other runs lacked.

| Minute | 3 | 9 | 12 | 15 | 21 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|---|
| Allocations | 742 | 630 | 829 | 932 | 1,094 | 892 | 703 | 533 |
| 48 switches, resident MiB | 1,662 | 1,651 | 1,674 | 1,822 | 1,986 | 1,996 | 1,930 | 1,892 |
| 3 allocators | 105 | 106 | 107 | 110 | 111 | 111 | 111 | 110 |
| 3 etcd members | 1,378 | 1,250 | 1,311 | 1,102 | 1,209 | 1,188 | 1,184 | 1,137 |
| One member's database file, MiB | 55 | 55 | 55 | 59 | 59 | 60 | 60 | 60 |

The switches did not grow during the 144,000 changes from minute 3 to 9, nor during the last 216,000, so
their size does not follow the number of changes. It rose by 7 MiB a switch while the fleet was about 90%
full, and only 2 MiB of that had been returned at the end. The heap was not profiled.

Two things do grow. The audit log is rotated at 64 MiB and keeps four old files. The benchmark's own
process gained about 0.9 KiB for each tenant that left, which fits the records that it keeps for its report.

### One read was answered with an error

The run at 400 changes/s exited with 1: one of 864 M capsules, a cache read, "faulted or has a malformed
reply". So `Cache::ParseRead` returned an error, not a wrong value. The fleet was at its fullest, and the
audit log shows three shrinks, a growth and a change of endpoints of that allocation in those seconds.
The message did not record the outcome or the status. It does now.

Reading the client found one defect that gives exactly this error. A reply counted as an endpoint's unless it
came from the switch of the capsule's latest attempt. If a read is resent to the destination of a move and
the source's hit for the first attempt then arrives, the hit is parsed as an origin's reply. A test with
scripted switches shows it, and a reply now counts as a switch's if the channel has ever sent to its address.

The first three attempts to reproduce it with real processes failed, because a switch's replies arrive in
order unless a thread is descheduled while it holds some. The fourth sent one capsule in each datagram, which
starts the switch's [overflow threads](../docs/data-plane.md).

| Run, caches only | Client | Changes | Such errors |
|---|---|---|---|
| Resizes in place, at 20 times the rate for each tenant | Uncorrected | 50,036 | 0 |
| All kinds of change, 79% full | Uncorrected | 48,551 | 0 |
| Moves, with 12 busy loops on the same 4 cores | Uncorrected | 20,020 | 0 |
| Moves, `max_batch = 1`, 8 or 16 busy loops on the same 4 cores, 4 runs of 140 s | Uncorrected | 41,903 | 143, in every run |
| The same | Corrected | 41,579 | 0 |

Every error that the reports described had the outcome `endpoint_replied`. The defect was in `74714ef` too. That it also caused the soak's one error is
an inference from the identical message. The
workload that reproduces it, whose starved generator offers under 99% of the load:

```toml
name = "moves-overloaded"
duration_s = 140
fleet = { switches = 4 }
tenants = { count = 12, target_utilization = 0.03, mix = { cache = 1 } }
traffic = { rate_per_switch = 10000, max_batch = 1, key_count = 1000 }
churn = { rate = 300, interleave = false, mix = { move = 1 } }
generator = { threads = 4, dedicate_cores = false, separate_control_cores = false }
```

## With that correction

`soak.toml` on build `e203ad1` and 8 vCPUs, at 0.7% steal, exited with 0. All 2,592 M capsules got a correct answer.
There were 71,731 changes, no failed request, no loss notice and no leaked block.

| Minute | 3 | 9 | 12 | 18 | 24 | 27 | 30 |
|---|---|---|---|---|---|---|---|
| Allocations | 699 | 660 | 728 | 811 | 823 | 891 | 905 |
| 48 switches, resident MiB | 1,429 | 1,442 | 1,444 | 1,465 | 1,466 | 1,473 | 1,478 |
| 3 allocators | 94 | 101 | 105 | 106 | 106 | 107 | 108 |
| 3 etcd members | 388 | 373 | 382 | 414 | 413 | 412 | 436 |

## After the single ledger, lanes and shards

Two short runs had raised doubts: the leader grew from 22 to 44 MiB in ten minutes, and etcd reached 2 GiB at 1,024 switches.
This run took 31 minutes on `f87394b1`, with the clients of [the independent check](independent-check.md) and no faults. It had 6 switches
and 96 allocations of the three services, on cores that other work kept at a load average of 100 to 220.

It made 436,072 resizes, moves and rotations, which is 234 a second of the 300 offered, since each allocation had one at a time. 5,834 tenants joined,
each with its own credential and connections, and left again. All 7,460,288 operations succeeded and passed the check, and no epoch was lost.

| MiB | Minute 1 | 5 | 10 | 15 | 20 | 25 | 31 | Descriptors |
|---|---|---|---|---|---|---|---|---|
| The leader, resident | 43 | 51 | 52 | 54 | 53 | 54 | 56 | 109-115 |
| One follower | 37 | 41 | 41 | 42 | 42 | 42 | 42 | 106-114 |
| 6 switches | 343 | 408 | 405 | 407 | 398 | 407 | 404 | 686-724 |
| 3 etcd members | 554 | 560 | 577 | 680 | 686 | 646 | 629 | 109-112 |
| The largest database file | 35 | 46 | 52 | 52 | 52 | 52 | 52 | |
| A client, anonymous | 7.9 | 8.0 | 8.1 | 8.3 | 8.5 | 8.8 | 8.8 | 172 |
| An origin with backends, anonymous | 12.8 | 14.6 | 15.9 | 16.5 | 16.6 | 16.7 | 16.7 | 166-198 |
| The process of the changes, anonymous | 15.0 | 15.6 | 15.9 | 16.3 | 16.4 | 16.6 | 16.7 | 62-69 |
| The process of the joining tenants, anonymous | 35 | 51 | 59 | 64 | 68 | 70 | 71 | 12-99 |

The tenants' figures leave out their record, which is a mapped file.

The switches, the followers, etcd and its file level off within 15 minutes. The leader's samples lie between 53 and 56 MiB from minute 15 on.
So a leak of up to about 10 bytes for each change would not show.

The last row was still rising. It is memory that malloc keeps in the arenas of ended threads, and no leak: once its tenants had left, the process had
879 KiB of heap in use after 66 of them, and 901 KiB in another run after 2,317.

This run says nothing about etcd at 1,024 switches.

The allocator's heap then moved to huge pages. The same load on `ccfab048`, for 10 minutes and 145,949 changes, kept the leader between 68 and 74 MiB from minute 4
on, and a follower between 52 and 58. That is about 17 MiB more for each. The long run was not repeated.
