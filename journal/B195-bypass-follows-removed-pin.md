# B195: a bypass followed pins that a removal had deleted

**Found by.** The reviewer of K11's fix, which caused it.

**Symptom.** While the switch was silent, flows reached a removed backend, or the backend that had taken its index.

**Cause.** A remembered pin is an index, and was valid whenever the current pool had that index.

**Fix.** A process examines every record of a balancer that its handles receive. An index that is listed as removed,
or whose address changes, is invalid for pins until the epoch ends, because a late reply could still show the old
pin. A gap in `metadata_version`, as after a reopened client, discards all pins of the allocation.

**Test.** The four cases of `test_bypass_ignores_the_pins_of_a_removed_backend` in
`tests/faults/test_balancer_bypass.py` fail without the fix. Both variants of the reviewer's script and their controls
exit with 0.

**Cost.** K11's fix covers less: a flow that is pinned to a reused index, or whose pin was discarded, follows its hash
in a bypass. A process keeps the endpoint list of each balancer that it has ever opened.

**Not covered.** Both are from reading. A process misses the only version that lists a backend as removed, the address
stays in the pool, and the process afterwards parses a reply from before the removal. Or one process uses two fleets
whose balancers have the same allocation ID.
