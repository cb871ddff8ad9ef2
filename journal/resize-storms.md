# Storms of resizes

## One allocation, hundreds of times a second

Changes of one allocation run one at a time, and each takes a commit and a round trip to the switch. Above about 200 a
second the queue grows until its limit refuses requests.

| Option | Verdict |
|---|---|
| Run only the last waiting resize | Wrong contents: a shrink in between drops rows, and a refusal would become a success |
| Commit the next resize while the switch runs the previous one | At most twice the rate. Its blocks depend on those that the previous one has not freed yet |
| Store a list of sizes in the record, for the switch to run in order | Shares the commit but not the job, and changes the ledger and the switch's protocol |
| **Skip each resize that leaves no trace** | Chosen. Every policy makes a growth followed by a shrink back the identity, so only new minima and the last size matter |

A skipped resize is still planned, so it is merged only if it would have been granted in place. It needs no record: until its
result is committed it has changed nothing, and a retry after a failover runs it as a new request. A shrink of a keyed
table is never skipped, because it reports its own evictions.

`control_bench --switches 4 --tenants 1 --rate 500 --duration 4`, on 6 cores of a machine with a load of 110:

| | p50 | p99 | Refused |
|---|---|---|---|
| One at a time | 461 ms | 2,788 ms | 434 |
| Merged | 16 ms | 39 ms | 0 |

On a busy machine again, a keyed table (`--keyed`) had a p99 of 24 ms. With 40 moves a second of that one allocation among the
changes (`--move-percent 8`) it had **67 ms**, because no resize is merged across a move.

## One rack, 500 changes a second

48 switches at 80% full with 700 tenants, and for 6 s 500 changes/s (50% growths, 42% shrinks, 8% moves) on one rack's
tenants, with Zipf 1.4. Under 300,000 capsules/s for each switch, resize p99 had been 66 to 140 ms.

The first guess was the queue above. But the generator changes a tenant only once at a time, so this storm merges nothing.
With 3,000 capsules/s for each switch, on an idle 32-vCPU VM, the p99 is 23, 24 and 32 ms. Timestamps in the leader gave
these means over three runs:

| Step | Share of the resizes | Time |
|---|---|---|
| Waiting for the commit | All | 2.9 to 3.7 ms |
| The switch resizes in place | 94 to 97% | 1.4 to 1.7 ms |
| A move instead: the copy, a second commit, and freeing the source | 2 to 5% | 11 to 12 ms |
| Waiting for a neighbor that the request moves | 1 to 2% | 12 to 14 ms |
| Waiting for a neighbor that another request moves | 1 to 2% | 7 to 9 ms |

Of the slowest 2%, half had moved a neighbor. So the control plane alone stays under 50 ms.

## The same storm at 4.3 M capsules/s

`bench/separate_tenants storm:90000:8:7` had a resize p99 of 171 to 720 ms. The changes come in 45% of the time, so their rate is
1,100/s, and the rack is soon full. About 10% of the resizes then move, and 6% first move a neighbor. Timestamps in the leader and
the switches split each resize into steps. Each figure is one run on an idle 32-vCPU VM.

Two causes were removed first, without a measurement of each alone:

- **Holds.** While a neighbor left a switch, every other growth there waited, often for several holds in turn. Now only the blocks
  that the request needs are reserved. On a busy machine 644 of 2,697 resizes waited before, and 215 of 2,756 after. Those now wait
  only where they would [otherwise be refused](placement.md#an-oracle-for-refusals).
- **Jobs queued on the packet thread**, so zeroing and copying [went to the control thread](bystanders.md#bulk-work-leaves-the-packet-thread).

That made the p99 worse, and the trace showed why. A commit took 3.8 ms, but a switch 14 to 18 ms for a resize and 75 to 102 ms
for the first round trip of a move. The launcher had put the control and liveness threads of all 48 switches on one core, and it was
saturated. In their profile, the kernel had 27%, OpenSSL 25%, copying and zeroing 8%, and comparing unchanged block maps 3%.

| Seven control cores | Resize p99, ms | Commit p50, ms | Steal |
|---|---|---|---|
| etcd on 4, allocators on 2, the switches' control threads on 1 | 1,444; 1,940 | 3.8; 3.8 | 0.1%; 0% |
| Also no heap memory returned to the kernel after a move | 531 | 3.3 | 0% |
| The changes below, and everything on all 7, with `GOMAXPROCS=2` and `GOGC=400` | 107 | 6.3 | 0.3% |
| etcd on 3, allocators on the other 4, control threads on 3 of those | 65; 119 | 5.6; 4.2 | 0.7%; 0.1% |
| **etcd on 4, allocators on 3, control threads on all 7** | 71; 82 | 6.2; 5.0 | 1.2%; 0.1% |

The last three rows keep the heap too, and include changes that were not measured alone. Messages that arrive together share one
Report. A switch compares block maps once for each placement. A move commits when its source reports the handover, while the
destination still splits rows. The planner keeps block counts by stage, which cut a search for a neighbor from 0.5 to 0.3 ms.

**The target of 50 ms is missed.** With three control cores, the p99 is 250 ms, and 355 ms if all threads share all three. With seven, a
resize in place takes about 9 ms and a move 26 ms, of which its two commits are 12. The slowest 1% wait for two or three moves in
series: one that frees memory, then a neighbor's, then their own.

| Untried | Would save |
|---|---|
| Connect the two switches while the first commit runs | About 2 ms of a move |
| Grant a neighbor's blocks in the commit that ends its move | A commit and a round trip, but blocks would be granted before they are zeroed |
| Refuse instead of waiting for memory that is being freed | One move of the series, at the price of refusals that serial execution would not make |

### The roofline of one resize

A resize in place needs one commit, so one round of Raft with a sync, and then one round trip to the switch with a job. With a sync
of 0.4 ms, a warm commit of 1 ms and 0.4 ms in the switch, the floor is about 1.5 ms in the leader. At 5.3 M capsules/s and 40 changes/s
it took 3.5 ms at p50: 2.3 ms for the commit on [cold caches](change-latency.md), and 1.0 ms for the switch. The p99 at the client
was 10 ms. Of the slowest three in 204, one had a commit of 12 ms, and two had jobs of 5 ms for 250,000 words or more.

## Five allocators

1,000 switches, 20,000 tenants, 2,000 changes/s and five allocators on one 32-vCPU VM. Three alternating pairs, resize p99 over
the last 6 of 8 s, each with the share of CPU time that the hypervisor withheld:

| Cells are led by | Resize p99 | Allocators' cores | etcd's cores |
|---|---|---|---|
| **All five replicas** | 43 ms (0.07%), 60 ms (1.3%), 96 ms (0.9%) | 2.9 to 3.1 | 3.9 |
| The first three, so that more transactions share a call | 41 ms (0.07%), 47 ms (0.4%), 80 ms (0.7%) | 2.7 to 3.1 | 3.7 to 3.8 |

The target of 50 ms holds only on a calm host. The one pair with equal steal differs by 2 ms, so the second variant was not
kept: on separate machines it would leave two of them idle.

A later series of single runs, at 0.1% steal or less unless stated, found no setting of etcd that helps:

| Five members | Resize p99, ms | Commit p50, p99 | etcd's cores |
|---|---|---|---|
| **Unchanged** | 81 | 14, 42 | 3.9 |
| `GOMAXPROCS=1` | 92 | 21, 69 | 2.8 |
| `GOMAXPROCS=2`, `GOGC=400` | 108 | 14, 39 | 3.7 |
| One more core, `GOGC=400`, database commits every 2,000 puts and a hashed free list; 1% steal | 143 | 14, 42 | 4.2 |
| `GOMAXPROCS=2`, on the same cores as the allocators | 175 | 15, 48 | 4.0 |

The commit is 14 of the leader's 16 ms at p50. Every member applies every write, and a change writes its record twice. Storing
completions in one shared key would save one of those writes, but changes the ledger's format and was not built.
