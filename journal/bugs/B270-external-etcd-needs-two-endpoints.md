# B270: an external etcd was unusable with one live endpoint of two

**Found.** The independent reviewer of B126's fix, which caused it. A fleet file listed two of three external members, and
creates failed after the loss of either.

**Cause.** Every read needed two members, but a list of endpoints need not cover the cluster.

**Fix.** Reads from an external etcd are not confirmed, as in release 0.2.0.

**Test.** `StoreOperationsTest.WorksWithAnExternalEtcd` lists a second endpoint at which nothing runs. It fails with the fix reverted.

**Cost.** Capsule does not detect a damaged database of an external member.
