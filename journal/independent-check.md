# The independent check

The tests in `tests/` come from the product's authors, and share their assumptions. For this check, a reader who wrote none of the product listed the promises
from the customer's brief and `docs/`. Clients then recorded what they sent and got back while nodes failed under load. The checkers read only those
records and link no product code. They are kept outside the repository, so that no change of the product edits them.

## The promises

| Promise | Source | The record must show |
|---|---|---|
| No access outside an allocation, and new memory is zero | Brief | Every value names its writer, allocation and key. New allocations and unwritten rows read as zero. An index out of range faults |
| An acknowledged allocation survives, and no word has two owners | Brief | Each list has every allocation, with disjoint blocks. The final size is the acknowledged one |
| A move keeps the contents, or there is a notice | Brief | Each swap returns its predecessor's value and the next sequence number. Two arrays of one capsule or snapshot agree. An epoch ends only after a fault of its switch or of its move's destination |
| Other tenants lose nothing | Brief | Each failed operation overlaps a fault of its own switch, server or client |
| A notice within 2 s | Brief | The time from each crash to each C++ client's notice, given a quorum |
| A capsule completes once and executes at most once, never after "not executed" | client.md | Sequence numbers, and the logs of stores and backends |
| No epoch answers after its notice, a later epoch, or a restore | guarantees.md, store.md | The epoch of each reply |
| `sum` and `or` tables lose nothing | memory.md | In each snapshot, counters minus bases equal the capsule count. No key's bit is clear |
| The cache is linearizable, and its reads need no switch | cache.md | Reads against the order in the store's log, with values of up to 5,000 bytes |
| Flows keep their backend, and a removed one gets nothing | services.md | Each change of a backend follows an eviction, a removal or a new epoch |
| Sketches never undercount, and each addition is in one report | services.md | Estimates and totals against the acknowledged and the possible additions |
| A set has all shards or none, on distinct switches | shards.md | Lists during the faults, and after each refused create and each delete |
| An elastic allocation stays within its bounds, and keeps every other promise | elastic.md | Each list, while desires exceed the fleet's memory |
| Rack groups hold during drains | allocator.md | 20 lists a second |
| A control call takes effect at most once, and quotas, TTLs and tokens hold | control-api.md | Repeated request IDs, cancellations, and capsules with replaced tokens |
| A revocation is in force when its call returns | control-api.md | No reply after a change of networks, a suspension or a deletion, on a lane that was busy |
| An agent's failure costs no answer | agent.md | Such faults explain no failed operation |
| An upgrade keeps contents and epochs | deployment.md | One record that starts on 0.2.1 and ends after the last switch's upgrade |

It does not cover the p99 of bystanders, which needs idle cores, nor fsync, clock drift, DPDK, the memcached front end, the UDP proxy, cache expiry or the fairness of elastic shares.

## The scenarios

Each of 32 runs for 15 to 30 s on 4 to 16 switches. Most offer 10,000 to 30,000 operations and 40 to 100 changes a second, while tenants join and leave. Up to three
faults overlap: kills, power losses, pauses, partitions and drains of switches and racks; kills, pauses, partitions, empty disks and old disks of allocators;
kills and pauses of agents, origins and clients; lost and repeated datagrams; blocked and reset TCP.

| Group | Scenarios |
|---|---|
| Sharded caches, heavy hitters and programs, beside balancers | Lanes, UDP, agents, containers, containers with an agent, and one spare switch |
| Placement | Consolidation, full memory, the loss of a rack with 100 allocations, affinity groups, shards in rack groups, and elastic allocations with and without shards |
| Remote tenants | Faults of agents and of TCP, each also with packet loss, and lossy UDP |
| Overload | Up to 600,000 operations a second on three transports, 2,000 changes a second, and two concurrent origins |
| Control plane | Two histories of calls, and revocations on three transports |
| Stored data | Restores under load, and the upgrade with one cell and with two |

Five of them add clients in C, Go and asyncio. The last two cancel a tenth of their calls.

## The runs

The machine had a load average of 100 to 290 from other work. In all, 210 runs had 171 M operations and over 2,100 faults. None had a wrong answer or a loss without a notice.
These are the complete passes, each with another seed:

| Commit | Scenarios | Operations | Faults | With unexplained failures or refusals |
|---|---|---|---|---|
| `7e2c2c97` | 29 | 23.3 M | 259 | 3: the starved origin, the block of TCP, and 3 refusals over 3 s after an overload |
| `dda91d1f` | 31 | 24.5 M | 300 | 1: two throttled packets |
| `51bfff8f` | 32 | 25.2 M | 347 | None |

After the last fix, an author ran the unchanged scenarios and checkers on `a811a44d`, on an idle machine. All 32 passed, with 24.2 M operations and 350 faults.

## What it found

| Find | Outcome |
|---|---|
| A reset of a link's TCP, which the switch did not see, made an endpoint's allocations time out for 2 s. Blocks of under 1 s cost timeouts too | Fixed with [B572](bugs/B572-tcp-blocked-in-mid-flight.md) |
| A block of TCP just as a lane returned to its agent still cost dozens of timeouts | The stall is now noticed within 250 ms. On starved cores a few capsules can still fail |
| Every allocator was killed during a token rotation, for longer than the grace period. Clients were rejected until one returned | The switch must enforce the deadline alone. [guarantees.md](../docs/guarantees.md#availability) now says so |
| The leader died just after another allocator had restarted. Tenants' calls and notices then waited for seconds | [B691](bugs/B691-restarted-member-serves-late.md) |
| A process that loads two of the client libraries aborts | [B690](bugs/B690-two-client-libraries-abort.md), since fixed |
| At a limit of 20,000 capsules a second, the removal of a backend used up its tenant's burst, and one packet of that tenant was throttled | No promise forbids it, so the checker now counts it apart. The removal does not set `is_background` |
| A cache server with 64 store threads and starved cores timed out on up to a third of its requests | It passed with the same seed on 8 idle cores. There it also recovered within 1 s from 40 times its load |

## Faults of the check itself

- The first runs had thousands of timeouts. All tenants shared one session, and the kernel gave that a fraction of a core. Each now has its own.
- A test of the checker corrupts a passing record in 11 ways, and all are reported. It showed that the C++ clients had sent no swap in the first 53 runs, only the other three.
- Four rules were wrong, and were corrected after reading the records. One took a later notice for the first. One ignored that each replaced token has its own deadline.
  One forbade the documented `UNKNOWN` for a repeated clear of a deleted allocation. One required a notice within 2 s of two allocator faults, which led to B691.
- One scenario offered a slow store more than its capacity outside the overload. Its base rate was lowered.

## The check after the last fixes

A tester who wrote none of the product repeated the check on `0ff5e582`, with other scenarios and checkers than those above.

**No acknowledged allocation or write was lost without a notice, and no answer was wrong. Not every promise held:** 96 of 106 runs passed, and 10 reported something.
The 47 runs of the general history checker recorded 12,077,660 capsules, 120,681 control calls, 9,789 crash notices and 981 faults, over lanes, agents and UDP.
The finds came too late for a change of the product, so no fix was tried.

| Find | Promise | Evidence | Outcome |
|---|---|---|---|
| [B1328](bugs/B1328-notice-waits-for-move-destination.md): a loss notice takes 2.4 to 2.6 s | P5 | Seed 73005, and 2 of 2 by a script | Open |
| [B1326](bugs/B1326-refused-sharded-create-has-served.md): shards of a refused create have served | Such a record is "deleted without having served" | Seeds 71003 and 74000, and 2 of 2 by a script | Open |
| [B1327](bugs/B1327-slow-failover-after-healed-partition.md): a failover takes 1.7 s | Under 1 s | Seed 71003. Not reproduced in 40 tries | Open |
| [B1329](bugs/B1329-late-capsule-timeout.md): a capsule times out after 4.3 s | At most twice `timeout`, here 2 s | Seed 73008. Not reproduced in one try | Open |
| [B1325](bugs/B1325-hedge-delay-documented-differently.md): a memory command takes 4 s | The checker's 1.2 s for a call | Seed 71002, and one run of a script | The manual is corrected |

### The other reports

| Seed | Report | Cause |
|---|---|---|
| 72003, 73010 | A move took 1.32 and 1.37 s | It waited behind other moves of its allocation. Each took about 0.65 s while a switch was down, probably for the lease of a former switch |
| 71001 | A clear took 1.47 s | A leader and a switch lost power. It waited behind a move, and then for 1 s more, which was not traced |
| 71003 | A memory command took 2.0 s | Its allocation was lost and waited for room, which has no deadline |
| 71003 | Two memory commands took 1.4 and 1.9 s | One allocator received nothing and a switch was down. Not traced, so a regression by `02d28bb7` is not excluded |
| 73020 | A snapshot of epoch 2 took 16.6 s, and succeeded | The fleet was 100% full, so it probably waited for room. Not confirmed: that script keeps no record |
| 71032 | After `decr`, memcached gave `"8 "` and the front end `"8"` | memcached's protocol leaves that padding unspecified. It did not repeat with the same seed, and plain memcached did not give the unpadded form in one try |

### The 106 runs

Each had 25 to 60 s of faults, on 2 to 4 cores with at most 3% steal. No failed run was replaced. Trial runs on earlier commits do not count.

| Scenario | Faults | Requests of all runs | Passed |
|---|---|---|---|
| `lossy` | every kind, with loss, delay and duplicates | 1,014,913 capsules | 4 of 4 |
| `concurrent` | every kind, three at once | 1,391,772 capsules | 3 of 5 (reported: 73005, 74000) |
| `all_faults` | every kind, one at a time | 1,422,444 capsules | 6 of 6 |
| `harmless` | one allocator + client or agent + short pause or drain | 614,927 capsules | 2 of 3 (reported: 71002) |
| `groups_queues_ttls` | switch + allocator faults; tight fleet, many groups, shards, TTLs, queues | 935,742 capsules | 2 of 4 (reported: 71003, 72003) |
| `crashes` | switch, rack and leader crashes, faults within moves | 458,487 capsules | 3 of 4 (reported: 71001) |
| `switches` | 24 switch kinds | 433,718 capsules | 2 of 2 |
| `allocators` | 24 allocator kinds | 433,189 capsules | 2 of 2 |
| `cells` | every kind; 12 switches, 3 cells, 5 allocators | 434,525 capsules | 2 of 2 |
| `staggered_pauses` | many pauses under 1 s, failovers | 470,048 capsules | 1 of 2 (reported: 73010) |
| `clients` | agents, clients and moves; 5 times the rate | 2,115,830 capsules | 2 of 3 (reported: 73008) |
| `no_faults` | none (control) | 424,733 capsules | 2 of 2 |
| `external_etcd` | etcd kills and pauses, crashes | 470,155 capsules | 2 of 2 |
| `rollback` | restore or old disks, then recover | 476,690 capsules | 2 of 2 |
| `disks_removals` | full, empty and old disks; forced removals | 466,638 capsules | 2 of 2 |
| `upgrade` | restarts from 0.3.0 | 513,849 capsules | 2 of 2 |
| `ledger` | 1 to 3 node faults at once | 4,282 counted calls | 2 of 2 |
| `leader_faults` | 9 leader faults, each with a switch's power loss | 18 faults | 2 of 2 |
| `bypass_udp` | endpoint and switch restart, pause; loss | 130,975 endpoint replies | 2 of 2 |
| `bypass_agent` | the same, and agent kills | 226,358 endpoint replies | 3 of 3 |
| `cache` | origin, switch and allocator faults; resize, move, clear | 203,351 operations | 4 of 4 |
| `group_drains` | drains with crash, pause, cut, failover | Not totalled | 2 of 2 |
| `queues` | failovers, switch faults, drains; 16 full switches | 5,075 granted creates | 4 of 4 |
| `lanes_pauses` | switch and tenant pauses | 29,945,809 replies | 2 of 2 |
| `tenant_restores` | restores and recoveries | Not totalled | 2 of 2 |
| `lanes` | switch kill, pause, partition; tenant pause | 56,031,759 replies | 4 of 4 |
| `agents` | agent kill, stop, pause; TCP block, reset; moves | 28,473,277 replies | 4 of 4 |
| `tokens_ttls` | 10 kinds, with quorum loss | 251 creates | 4 of 4 |
| `memcached_compare` | those of `memcached`; answers compared with plain memcached | 78,466 requests | 1 of 2 (reported: 71032) |
| `memory` | drain, crash, failover, pause; full fleet | 1,359 final allocations | 2 of 3 (reported: 73020) |
| `held_ttl_reports` | TCP of two switches stops | Not totalled | 2 of 2 |
| `cache_shards_udp` | 3 shards on UDP; silence, takeover, loss, switch faults | 49,736 operations | 3 of 3 |
| `memcached` | switch kill, pause; front end restart; resize, move, delete | 2,237,739 requests | 4 of 4 |
| `proxy` | proxy, server, switch and allocator faults | 69,786 datagrams | 4 of 4 |
| `balancer` | resize, move, clear, loss, allocator kill | 1,027,330 packets | 3 of 3 |
| `heavy_hitters` | resize, move, loss, switch pause, allocator faults | 57,716,143 of acknowledged weight | 3 of 3 |

### Limits of the checkers

- A passing history was falsified in 27 ways, and all were reported in each of 4 records. The cache checker reported 4 of 4 falsifications in each of 7 records. The other checkers were not tested in this way.
- The history checker allows 1.2 s for a call, 3.2 s for a capsule whose promise is 2 s, and 2.03 s for a notice. It excuses time limits during a stall of the host or without a quorum,
  and every failed capsule of an allocation whose TTL later ends. The `ledger` scenario only logs late notices, and logged none.
- After a rollback, only the rules that survive one apply. `rollback` passes two overrides to `capsule recover`, so it does not test that command's refusals.

### What was not checked

- P4's 1 ms, rates and floods, and any fleet above 16 switches.
- Real disks, because the history fleets use tmpfs, and separate machines, NAT and DPDK.
- Security, apart from the rotation of tokens.
- The C, Go and asyncio clients, and several rules of the client library, programs, placement, overload, the store, cells, elastic allocations and shards.
- Hit ratios and error bounds, monitoring, packaging and most operator tools.
- The order of queued requests and the times of bypasses. Their answers were checked.

Leads that remain: B1327 under real load, B1329 on release 0.3.0, the two untraced memory commands, and B1328 with a destination that is paused or loses power.
