# Generating load for tenants that share nothing

## Problem

The benchmark merged all tenants of a switch into one socket and followed each move, which tenants that
distrust each other cannot do. With 4 channels for each of 700 tenants, spread over about 20 threads, one
tenant's model is used by several threads at once. At 28.8 M capsules/s a thread has 700 ns for each capsule,
the client library included, so the generator's own work had to stay near 200 ns.

All figures here come from a 32-core machine with a load average of 90 to 270.

## Sharing a model

Only the last option was built.

| Option | Verdict |
|---|---|
| All clients of a tenant on one thread | No sharing, but a tenant's capsules would never race between threads, and one thread would cap the busiest tenant |
| A model for each client | Misses a stale read after another client's write, and cannot bound a shared counter from above |
| A spin lock for each tenant | Three atomic instructions for each capsule, on a line that another core wrote last. [client-working-set.md](client-working-set.md) removed these even for one thread |
| **A biased lock for each client and server, and a model of plain atomic loads and stores** | Chosen. Only a loss or a shrink takes every lock of the tenant |

Most model state is a lower bound, which stays valid when one of two racing stores is lost. The upper bounds
must be exact: each client has its own sent count, and a cache write takes its version with the only
read-modify-write. A count is now recorded before `Submit`, which may send at once: otherwise another client
could see the increment first. 4.8 M capsules from 4 threads on 8 tenants with 50 keys gave no false alarm.

With 140 channels for each thread, on rings, a profile gave 1.7 us for each capsule. The generator's own
functions had 16% of that, or 280 ns, and the slow path of its locks 0.3%. With shared sockets its own work
rose from 174 to 197 ns in one pair of profiles. That includes the new lag and gap measurements, which were not
timed alone.

Independent Poisson processes are one Poisson process whose arrivals go to random clients, so a thread keeps
one schedule. Constant and bursty arrivals have no such identity, and use a heap with a process for each client.

## Tenant processes

Each process is a small benchmark with a fixed part of the load and the churn, and the parent adds up the
histograms. The first version kept a thread's wake-up every 2 ms, which is 350,000 a second for 700 processes.
At 47,000 capsules/s they used 9.5 cores. With an eventfd for changes they used 6.0. Both runs were starved of
CPU time and lost capsules, so this shows only the direction. 60 processes at 20,000 capsules/s lost none.

## Overload

A run with a p99 of 0.5 s used to pass. Judging P4 in each phase does not catch it: the sign test compares
windows with and without churn, and a long queue delays both. So a phase also fails when the p99 of healthy
tenants exceeds `max_p99_ms`, and the message gives the generator's lag and the time in the switches. In a
shortened surge, a p99 of 564 ms was 558 ms of lag and 10 ms in a switch.
