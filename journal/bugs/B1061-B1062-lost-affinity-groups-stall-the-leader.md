# B1061, B1062, B1186: lost affinity groups stall the leader

**Found by** the tester of limits. B1061 is also in release 0.3.0.

**Symptom.** B1061: the rack of a group of 10,000 lost power, and other racks had room for only a part. Every leader stalled in its first tick:
40 elections in 36 s, and no loss notice for other tenants. B1062: a quarter of 192 switches in 48 racks lost power while 90% full of pairs.
Another tenant's loss notice took up to 9.4 s.

**Cause.** Each attempt for a member walked its group three times. The plan for a whole group copied the fleet once for each rack, and
started all members in one event. None of that counted toward the limits of a tick.

**Fix.**
- `AllocationIndex::Group` has the members with a switch, and the members by `allowed_racks`, so an attempt walks no group.
- `ListCandidateRacks` omits the racks with too few free blocks, and a trial copies only its rack.
- One event places at most 256 members. The others keep their plans, and are next in the order of lost allocations.
- The plans of groups are charged to the `WorkMeter`, and through it to both loops over lost allocations.

**Rejected.** Ending those loops with the Relocator's slice: it would also slow the placement of allocations without a group.
A backoff for blocked groups: the attempt is now cheap, and a backoff would delay their return.

**B1186**, found by the tester of the ledger, was a regression of the first fix (9e995502). That planned only 256 members, and checked the
sum of the free blocks for the rest. A group of 400 then took a rack with one nearly full stage, and 100 members stayed lost. All members are planned again.

**Tests.** With 5,000 members, `BoundedWorkTest.ALargeLostAffinityGroupFitsOnlyInPart` took 967,000 units of work in one event without the fix, and
`*IsPlacedInSlices*` 215,000, against a bound of 40,000. The latter now has 1,500, because its trial is one event.
`ManyLostAffinityGroupsFitNoneOfManyRacks` checks the new charge; the former code did not count its copies. `*AvoidsAnEmptierRack*` is for B1186.
With processes, neither trigger causes an election, the loss notice takes 1.3 s, and other calls at most 0.15 and 0.36 s.

**Cost.** A group tries only the emptiest racks, 65,536 divided by its size and at least two. Nothing reserves the room of the members beyond 256
for the ticks that they wait.

**Still open.** Choosing the rack lists and plans the whole group in one event. The list is made once a second while the group fits nowhere.

**Second reader: the test with 1,500 members was not as strict.** It does fail without the limit of 256 members, with 73,500 units. But the size was cut because the fix of B1186
broke the bound at 5,000, with 66,400 units, and no test showed that any longer. `TheRackOfAVeryLargeLostAffinityGroupIsChosenInSlices` restores that case. It requires that all 5,000 are placed
within twice the bound, which fails without the slices (245,000), and has the bound itself as the expected failure of B1061.
