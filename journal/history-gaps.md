# Why the history check missed lost writes, and what it checks now

## Problem

At b6c482b all 29 history scenarios passed, while short scripts made the same build lose acknowledged
writes, accept revoked credentials and let one tenant destroy its neighbors' state. The checks were
sound. The workload never reached the faults.

| Fault | Why the history check missed it |
|---|---|
| An abandoned copy of a clear ran after its call had returned | The workload sent no clear. An allocation got about one load in 3 s, and the switch remembered 256 request IDs: overflowing them took over 10 minutes, and a run lasts 10 s. Loads were never repeated, and other repeats came from an allocation's last four changes |
| An old delete removed a new tenant; concurrent tenant commands undid each other | Tenants were created before the first fault and deleted after the last. No tenant call was in the history |
| A lost disk rolled back tenants and allocations | 100 allocation changes a second kept every switch ahead of the stale log, so the inexact start proof always refused. The load itself hid the fault |
| A duplicated datagram executed twice | guarantees.md assumed that there are none, and the check was written from that page |
| A tenant's requests got a switch declared dead | Every tenant made one small, valid call at a time. The only hostile one sent cheap reads |

Two causes are common to these. The check took each documented assumption and each fixed-size window as
given, although the promises have no such exceptions. And its one workload was neither fast enough to
overflow a window nor quiet enough to leave the switches ignorant.

## Design

| Choice | Alternative | Why |
|---|---|---|
| A search over orders for tenant calls and memory commands | The zone test of the registers | That needs unique values, and every clear writes 0. A tenant has four fields. Pruning candidates that have used more unknown outcomes keeps 60 such outcomes under 0.1 s |
| Credentials are checked by intervals, outside the search | As reads of the record | Replicas drop a credential at different times during the revoking call, which is allowed |
| A new client for each tenant change | One client | A client leaves a silent replica after one call, so it would strand one request in each partition |
| A packet socket copies datagrams, a raw socket resends them, and nftables drops them | netem, or a proxy | The test machine's kernel has no netem. A proxy changes the addresses. A third of the copies come from an archive of the whole run, so their age is limited only by its length. The kernel refuses the marking rule in a user namespace, so an unprivileged user skips `lossy_network` |
| An inconclusive time limit passes in ctest, and CI fails on a skipped scenario | Both shown as skipped | CI could not then forbid skips without failing on a busy machine. Every safety check has passed in an inconclusive run, and a miss that stalls do not explain still fails |
| Bystander latency compares the p99 during and between reallocations, in phases of 400 ms | Two runs | Both samples see the same machine. The controls are a UDP echo between two threads and the allocators' waits for a CPU. The echo alone is too optimistic: its p99 was 1.3 ms in a run in which that of capsules was 11.5 ms without any change |

## Results on b6c482b

Seed 1, on a shared 32-core machine with a load average of 70 to 135. `no_fault` passed under that load.

| Scenario | Violations | Example |
|---|---|---|
| `tenant_races` | 10 `tenants` | Two creates returned tenant 66 |
| `late_tenant_calls` | 9 `tenants` | A live tenant vanished from the list, and its credential was refused |
| `repeated_commands` | 10 `idempotence`, 2 `memory_commands`; seeds 2 and 3 alike | A repeat after 1.1 s returned another snapshot |
| `late_commands` | 4, 1 and 0 `memory_commands` for seeds 1 to 3 | A swap found 0 after an acknowledged write of 44728 |
| `duplicates` | 117 `linearizability` | Two swaps replaced one value |
| `lossy_network` | 106 `linearizability` | The same |
| `tenants_wiped_disk` | 10 `tenants`, 3 `access`, 1 `convergence` | A credential worked 4 s after its tenant's deletion. The third member had not rejoined after 30 s |
| `tenants_old_disk` | 7 `tenants`, 5 `access`, 1 `convergence` | The same |
| `restart_wiped_disk` | 4,386 `durability`, 2,850 `access`, 44 `isolation`, 14 others | An acknowledged allocation "does not exist", and a deleted one serves |
| `oversized_calls` | 11 `needless_loss`, 1 `call_isolation` | Neighbors lost their epoch without a fault |
| `fanout` | 8 `needless_loss`, 151 `availability`, 2 `call_isolation` | The same |

## First versions that passed on b6c482b

| Scenarios | Cause | Change |
|---|---|---|
| Both with memory commands | One command at a time gave 15 to 25 a second for each allocation on the busy machine | Twelve concurrent clears in each round, and a minimum number of rounds |
| `tenants_wiped_disk`, `tenants_old_disk` | Probably: the lagging allocator had a fixed ID, and when it was the leader the switches saw a new term. A third run did roll back | A follower lags |
| `restart_wiped_disk` | With every switch restarted, too few remembered a sequence, and the store waited | All allocations are on one switch, and only that restarts |

`late_commands` still needs 256 commands during its partition, so it can miss its fault on a starved
machine. `repeated_commands` reaches the same window without depending on a partition.

## After the fixes

Each of the eleven scenarios passed once its fix was in, with a load average of 40 to 150. Other results:

| Run | Result |
|---|---|
| `fanout` over UDP, with every process on two shared cores | Failed in 5 of 5 runs: no epoch was lost, but 37 to 2,203 capsules of neighbors timed out. The last run, at ff8f721, also delayed four calls beyond 1 s. One run with rings passed |
| `queue` | A cancellation that raced with the queue timeout returned OK, but its call was refused instead of cancelled |
| `old_disk` | Inconclusive: a failover took 1,309 ms, of which the machine stalled for 448 ms |
| `bystander_latency` | Passed twice and was inconclusive three times. The p99 between changes was 2.6 to 18 ms, so none of these runs says anything about P4 |

## Not covered

A rollback of every disk ends in a halt and `capsule recover`, for which the checker has no model.
Forked clients, restarts of a cache's origin, the balancer and the merge policies have tests of their own.
