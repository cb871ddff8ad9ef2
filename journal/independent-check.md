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
