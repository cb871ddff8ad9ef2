# B99: `/readyz` ignored a member that had stopped serving

**Found.** The independent tester of the operator's tools. It answered 200 while the member was cut off.

**Cause.** The flag was set at the member's first read, and cleared only at its exit.

**Fix.** Readiness and the metric also need the last check, once a second, to have found a leader.

**Test.** `test_allocator_is_not_ready_while_its_etcd_member_is_cut_off` in `tests/faults/test_operator_reports.py`,
which fails on f9d3b18. The tester's script and its control exit with 0.

**Cost.** None.
