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
