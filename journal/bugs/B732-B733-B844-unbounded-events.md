# B732, B733, B844: One long event deposes each leader in turn

**Found by** testers, on real processes.

**Symptom.** Each leader stalled and was replaced before it had committed, so the work never ended.

| ID | Trigger | Effect |
|---|---|---|
| B732 | 10 of 22 switches with 100,000 allocations fail with the leader | `lost` after 8 s, or never |
| B733 | The update of a tenant with 120,000 allocations | 21 elections in 72 s |
| B844 | 40 queued creates beside 720 elastic allocations | About ten elections a minute |

**Cause.** `RunWorkList` marked every lost allocation in one event, and `ApplyTenantPolicy` rewrote every record of the tenant. Each attempt without room
rewrote the layout of every elastic allocation twice for its trial, and one event made up to 1,024 attempts. 5569e67e has that code.

**Fix.** [Jobs in slices](../bounded-work.md). The scheduler's attempts are sliced too. A trial frees each switch's surplus blocks with one mask, and copies only
the residents whose change is in progress.

**Tests.** `tests/allocator/bounded_work_test.cc`, and the simulator's `ShortSliceSeeds`, in which every slice has one step.
`ManyLostRecordsTest` took a saturated ledger as evidence that the records were not rewritten yet. It now counts them in the store.

**Cost.** After a mass loss, a watcher may get a notice's revision twice. Lost allocations, drains and the queue wait until all records are rewritten.
During a placement in bulk that lasts over 400 ms, a new request can take room from a lost allocation whose racks are short of memory while the fleet is not.
