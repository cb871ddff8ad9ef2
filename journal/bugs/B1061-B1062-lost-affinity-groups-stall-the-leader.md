# B1061, B1062: lost affinity groups stall the leader

**Found by** the tester of limits. B1061 is also in release 0.3.0.

**Symptom.** B1061: the rack of a group of 10,000 lost power, and other racks had room for only a part. Every leader stalled in its first tick:
40 elections in 36 s, and no loss notice for other tenants. B1062: a quarter of 192 switches in 48 racks lost power while 90% full of pairs.
Another tenant's loss notice took up to 9.4 s.

**Cause.** Each attempt for a member walked its group three times. The plan for a whole group copied the fleet once for each rack, and
started all members in one event. None of that counted toward the limits of a tick.

**Fix.**
- `AllocationIndex::Group` has the members with a switch, and the members by `allowed_racks`, so an attempt walks no group.
- `ListCandidateRacks` omits the racks with too few free blocks, and a trial copies only its rack.
- One event plans and starts at most 256 members. The others are next in the order of lost allocations.
- The plans of groups are charged to the `WorkMeter`, and through it to both loops over lost allocations.

**Rejected.** Ending those loops with the Relocator's slice: it would also slow the placement of allocations without a group.
A backoff for blocked groups: the attempt is now cheap, and a backoff would delay their return.

**Tests.** Both `BoundedWorkTest.ALargeLostAffinityGroup*` fail without the fix, with 967,000 and 215,000 units of work in one event against a
bound of 40,000. `ManyLostAffinityGroupsFitNoneOfManyRacks` checks the new charge; the former code did not count its copies.
With processes, neither trigger causes an election, the loss notice takes 1.3 s, and other calls at most 0.15 and 0.36 s.

**Cost.** Beyond 256 members, only the sum of free blocks shows that the rest fits, so a fragmented rack can get a group that it holds only in part.
Choosing the rack still lists the group in one event, once a second while it fits nowhere.
