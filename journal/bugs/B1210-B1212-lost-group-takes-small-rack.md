# B1210, B1212: a lost affinity group took a rack that held only a part

**Found by** an independent tester of the control plane. The other members stayed lost beside a rack with room for all. The first member to get a switch decides the rack, and two paths placed it without the plan for the whole group.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| B1210 | The group's two switches crash under a second apart | The plan had failed while the rack was still fixed, and that failure was remembered for a second | The failure is remembered apart for a group that is lost entirely |
| B1212 | A growth of a member waits through the loss. The create of a new member does the same | The request placed that member before the `Relocator` had its turn | Both wait until a member has a switch, for up to 2 s |

Planning the group inside the request was rejected: a tenant could then repeat work that takes 0.5 s for the largest groups.

**Tests.** `MoveGroupTest.AGroupWhoseSwitchesFailInTurnGetsARackWithRoomForAllMembers` and `NoGrowthOrCreateChoosesTheRackOfALostGroup`, and the tester's scripts.

**Cost.** A create or growth in a group that is lost and fits nowhere is answered 2 s later.
