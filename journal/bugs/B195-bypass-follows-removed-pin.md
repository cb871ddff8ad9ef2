# B195: a bypass followed pins that a removal had deleted

**Found by.** The reviewer of K11's fix, which caused it.

**Symptom.** While the switch was silent, flows reached a removed backend, or the backend that had taken its index.

**Cause.** A remembered pin is an index, and was valid whenever the current pool had that index.

**Fix.** A process examines every record of a balancer that its handles receive. An index that is listed as removed,
or whose address changes, is invalid for pins until the next scan of the switch's pins, because a late reply could still show the old
pin. A gap in `metadata_version`, as after a reopened client, discards all pins of the allocation.

**Test.** The four cases of `test_bypass_ignores_the_pins_of_a_removed_backend` in
`tests/faults/test_balancer_bypass.py` fail without the fix. Both variants of the reviewer's script and their controls
exit with 0.

**Cost.** In a silence, a flow that may be pinned to such an index [waits](K11-bypass-moves-pinned-flows.md) unless the
scan has shown its pin. `test_flows_keep_a_backend_that_reuses_an_index` covers that.

**Not covered.** From reading: one process uses two fleets whose balancers have the same allocation ID.
