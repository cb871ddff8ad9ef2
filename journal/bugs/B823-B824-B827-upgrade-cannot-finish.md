# B823, B824, B827: the upgrade from 0.2.1 could not finish, hung, or stopped a balancer

**Found by** the tester of the operator's tools.

| ID | Symptom | Cause | Fix |
|---|---|---|---|
| B823 | No switch of a rack could be drained, after 0.2.1 had lost access to the store | Only upgraded switches receive allocations, and every switch of the rack held one that had to stay in it | `ReleaseGate` computes which racks the upgrade can reach from the empty switches. It waits, and names the others, before its first write |
| B824 | `rack add` never returned | A switch of 0.2.1 stayed `filling`, and the command extended its deadline while the switch was up | Such a switch is not marked. The command has a stall timeout for every other cause |
| B827 | `balancer serve` exited with `RESOURCE_EXHAUSTED` | It first adds 64 words for health reports, and took any refusal as fatal | The proxy serves without the reports, and marks servers by its own checks until the rows exist |

**Rejected.** Moves between two switches of 0.2.1 would save the operator a drain. But a rack of one switch or a full rack would still need the refusal, and
more contents would go to switches that nothing fences. Shrinking the flow tables would make room for the reports, but a shrink evicts pins.

The check counts racks, not memory: every switch has the same size, and a drained one is the next one's destination. A fleet without any empty switch is
refused too, so the test of allocators that were killed during moves now adds one. The last commit with these bugs is 6fbea85b.

**Test.** `tests/faults/upgrade/test_upgrade_procedures.py`. The expected failure of B823 required the drain to succeed. Its replacement requires the
refusal, the return to 0.2.1 and then a complete upgrade, for each of three constraints.
