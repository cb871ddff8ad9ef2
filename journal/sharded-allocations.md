# Sharded allocations

## The problem

An allocation ended at one switch: 10 MiB, and 300,000 capsules/s by default. A tenant could shard by itself, but had no
atomic create, could spread shards only one to a rack, and read 749 stale values in 1,000 when clients with three and with
four shards overlapped.

## Options

| Question | Option | Result |
|---|---|---|
| Where a set is created | In the library, with one create for each shard and a rollback | Rejected. A client that dies leaves part of a set, and two queued sets can each hold what the other needs |
| | One transaction with every record | Rejected by arithmetic. A whole switch's layout has 20 kB, so 64 shards have 1.3 MB before their specs, and share etcd's 1.5 MiB with up to 768 KiB of other mutations |
| | One mutation for each shard, and the rule that an incomplete set is deleted | Chosen. The same rule covers a failover, a backup, a failed install, a delete and a TTL |
| How shards find each other | A set record, or an index by name | Rejected: a further record kind for the follower, the backup and the recovery |
| | Consecutive IDs, with the count and index in the spec | Chosen. No new call, record kind or index |
| Distinct switches | An anti-affinity group | Rejected: one shard for each rack |
| | A list of the other shards' switches in each resident | Rejected: it is stale after another shard's move, so the planner could never move a shard by itself |
| | Each switch lists the sets that it holds | Chosen. One test in the planner's `IsEligible` covers creates, moves, neighbors, drains and new epochs |
| The library | Services that route by themselves | Not built. Epochs, notices and snapshots belong to one shard, so callers need the shards anyway |
| | One ordinary service object for each shard, and a function from key to index | Chosen. Each binding adds three calls. A cache checks that a key is its own, since a misrouted write would leave a stale value |

A TTL needs one interval in which all shards were idle. Reports arrive at different times, so the leader intersects the idle
intervals of the last reports. A TTL for each shard would delete a busy set when one shard has no keys.

Each shard is an ordinary member of the set's rack group, so no rule of the groups changes. A create with an affinity group first chooses the
rack with room for the most shards: the emptiest switch may be in a rack that has too few.

## Measurements

`shard_rate_bench` on 8 cores, built with -O1: 16 switches, one tenant with the default limit, 65,536 keys and two threads.
Every counter matched its replies. Three runs:

| Shards | Memory | Create | Keys | Capsules/s | Times one allocation |
|---|---|---|---|---|---|
| None | 10 MiB | 9-13 ms | Even | 299,999-300,000 | 1 |
| 16 | 160 MiB | 19-31 ms | Even | 4,703,665-4,714,311 | 15.7 |
| 16 | 160 MiB | | Zipf 1.2 | 1,162,982-1,163,641 | 3.9 |

The bound is the limit divided by the busiest shard's share of the capsules. At Zipf 1.2 the hottest key alone has a fifth of
them, so no number of shards gives more than about 5 times the limit. More needs replicas of hot keys.

An unsharded cache has 8 more bytes and one more predictable branch for each key. That cost has not been timed.

## Tests

560 simulator seeds from 1,000,000 had no violation. The one run of the history scenario `shards`, with a load average of 240 on
32 cores, had no wrong answer, but missed the limits on failovers (2.4 s) and loss notices (3.9 s). Its allocators waited 1.9 and
3.0 s for a CPU meanwhile. It has not run on a quiet machine.
