# R8: a transaction that etcd refused was repeated until the leader resigned

**Found** by a review, and shown by the tester of the ledger: the switches of 71,000 tenants exited together.

**Cause.** A transaction tested its size before it added a mutation, and three usage records had no bound.

**Fix.** A mutation joins a transaction only if both fit 768 KiB together. A larger one goes alone, and each record now stays below 1,400 KiB.

| Record | Bound | Beyond it |
|---|---|---|
| Memory | 4,096 tenants | The others follow in the next transactions |
| A group of switches | 30,000 counts | The others wait for their pages, up to 5 s. Their switches repeat them to a new leader |
| A page of 16 tenants | 48,000 pairs of a tenant and a switch | Above half of that it forgets removed switches. A full page counts a gap instead of a further switch's capsules |

The other large mutations were bounded already: a list of evicted keys has 512 KiB.

**Tests.** `LedgerTest.GivesALargeMutationItsOwnTransaction`, `UsageTest.DividesTheGapsOfAMassLossAmongRecords` and `UsageRecordTest`.

**Cost.** The capsules of 16 tenants with adjacent IDs are undercounted once each has run on over 3,000 registered switches. If a page has forgotten a removed switch,
and the same process is added again, its capsules count twice. That needs over 24,000 pairs in the page.
