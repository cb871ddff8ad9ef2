# B366: `/readyz` ignored an external etcd

**Found by** the independent tester of the operator's tools.

**Symptom.** An allocator that could not reach its external etcd answered `/readyz` with 200, while its calls got `UNAVAILABLE`.

**Cause.** Only the supervisor of the embedded member reported on the store. Without one, the store counted as healthy.

**Fix.** With an external etcd, `/readyz` and `capsule_store_member_up` follow the poll of the tenant cache, which needs a quorum.

**Test.** `test_allocator_is_not_ready_while_its_external_etcd_is_unreachable` in `tests/faults/test_readiness.py` failed without
the fix.

**Cost.** None: the poll already ran. The failure is reported after about 3 s.
