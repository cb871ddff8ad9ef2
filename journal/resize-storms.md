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

Of the slowest 2%, half had moved a neighbor. So the control plane alone stays under 50 ms. The storm was not measured again
at the full packet rate, where the switches' jobs compete with capsules.

## Five allocators

1,000 switches, 20,000 tenants, 2,000 changes/s and five allocators on one 32-vCPU VM. Three alternating pairs, resize p99 over
the last 6 of 8 s, each with the share of CPU time that the hypervisor withheld:

| Cells are led by | Resize p99 | Allocators' cores | etcd's cores |
|---|---|---|---|
| **All five replicas** | 43 ms (0.07%), 60 ms (1.3%), 96 ms (0.9%) | 2.9 to 3.1 | 3.9 |
| The first three, so that more transactions share a call | 41 ms (0.07%), 47 ms (0.4%), 80 ms (0.7%) | 2.7 to 3.1 | 3.7 to 3.8 |

The target of 50 ms holds only on a calm host. The one pair with equal steal differs by 2 ms, so the second variant was not
kept: on separate machines it would leave two of them idle.
