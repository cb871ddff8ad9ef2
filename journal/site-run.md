# A whole site on many hosts

## The question

Do three allocators carry `site.toml` for ten minutes, and through the leader's death: 2,048 switches, 30,000 tenants with their own
credentials, 60,000 watching clients and 2,000 changes/s?

One machine cannot answer it. Each allocator needs a descriptor for every client, and the machine allows a process 20,000. A sixteenth of the
site, with real clients, took 7 cores and 6 GiB there, so the whole needs about 100 cores.

**It is still open.** The other machines at hand have the same limit. With 2,048 switches an allocator reserves 9,216
descriptors, which leaves room for 10,784 clients.

## One attempt on 67 hosts

Commit 4e78a491: three allocators with 8 vCPUs, and 32 switch hosts and 32 load hosts with 4. It had 30,000 tenants, about 9,000 of them with clients of their own.

- All 2,048 switches had joined about 10 s after their start. A minute into the set-up the fleet was 60% full.
- The hypervisors then withheld 30 to 57% of the CPU time of the allocators and of the sampled switch host for seconds at a time. The bare round trip was 3 to 5 ms, with a p99 of 24 to 91 ms and single probes of 0.4 to 1 s.
- **29 of the 32 load generators gave up during the set-up,** on a timeout of a control call or a capsule. So there is no figure for 2,000 changes/s, or for a failover under load.
  Whether the allocators would have answered on hosts without steal is unknown.

The generator should repeat a set-up call that times out, and a run should be checked before its start time: this one idled for ten minutes.

## On one machine

Release builds, one run each, beside other work at load averages of 60 to 170. Latencies there say little.

| Fleet | Load | Result |
|---|---|---|
| 128 switches, 8 cores | 8,000 emulated clients, 2,000 resizes/s, 30 s | The half of the clients that was read had no refusal or failure. Each second's p99 was 22 to 183 ms |
| 128 switches, 8 cores | 1,000 tenants with 2,000 real clients, 125 changes/s, 25,600 capsules/s | Every check passed. Resize p99 187 ms, with the cores nearly full |
| 128 switches, 16 shared cores | 9,000 emulated clients, 1,000 resizes/s, the leader killed | In the third that was read, no client was ever without a watch. The next second's p99 was 435 ms |

`watcher_swarm` cannot time the return to a restarted replica: its one thread falls behind with 3,000 handshakes at once.

## The leader's front end

In the first run, `perf` gave the four front-end threads 43% of the leader's samples, the main thread 12% and the audit log 7%. The front-end threads
took 0.64 cores, for 2,000 calls, their watch updates and 4,000 heartbeats a second. The kernel has 43% of that, and half of the kernel's part is
`finish_task_switch`: the threads sleep after nearly every message. No other symbol reaches 3%. So nothing was changed. Fewer wake-ups would need
fewer threads, which a restart's handshakes need, or a delay before each batch.

## Work on the leader in proportion to the fleet

These were found by reading. Their gains are **not measured**: with 30,000 tenants and 256 switches, the busy machine's p99 varied from 16 to 65 ms
without any query, and no query raised it beyond that.

| Query | Before | Now |
|---|---|---|
| Each tenant change | Described every switch to choose 12, and compared 12 addresses with every switch's | The leader describes 12, and finds them by ID |
| A list of tenants | The usage of all in one step | Pages of 2,048 |
| Concurrent status calls | One description of the fleet each, encoded on the main thread | They share one, with a pause of 15 us for each switch, and the pool encodes it |
| An open dashboard | Listed every allocation each second | 100 us less often for each allocation: every 3.5 s at 30,000 |

One status still describes all switches in one step, and a list of tenants still reads etcd in pages of 4,000.

## Calls whose caller has left

A replica repeated each request through elections until its deadline. `PendingCalls` now drops one whose caller has left, unless the current leader has it.
Dropping that one too was rejected: the audit log would lack its outcome, and a tenant could exceed its slots by ending its calls.

## What was left as it is

`AllocationMirror` is still fed by the leader. The leader announces a loss before it has rewritten the allocations' records, and it alone has
their counters, so a follower's copy would be later and incomplete. Tenants are still stored outside the ledger.
