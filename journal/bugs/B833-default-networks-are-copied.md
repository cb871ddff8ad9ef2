# B833: narrowing `default_allowed_networks` restricted no existing tenant

**Found by** the tester of the operator's tools. After the change and a restart of every allocator, capsules from outside the new value still executed.

**Cause.** A tenant's record got a copy of the default at its creation, and nothing said that it was one. The last commit with that is 6fbea85b.

**Fix.** The record says whether it follows the default. Once all running allocators have the same value, the leader rewrites those records with a new
revision, and the `PolicyReconciler` updates the switches. It does so again in each term, which covers a recovery's replay of older copies.

| Option | Verdict |
|---|---|
| Store no networks, and resolve them in each replica | Rejected: a policy would change without a revision, and replicas with different files would undo each other |
| An ordinary tenant update for each | Rejected: 30,000 of them would evict every real change from the switches' tenant logs |
| Leave the tenants of earlier releases alone | Rejected: those are all of today's. One that has exactly the default at the upgrade counts as following it, although the operator may have named those networks |

**Test.** `tests/faults/control_api/test_default_networks.py`. The expected failure checked only a new allocation. Its replacement checks an existing one, a tenant
with its own networks, a recovery and a store of 0.3.0.

**Cost.** A new leader reads the tenant records once more. The first one after the upgrade writes each, 100 in a transaction.
