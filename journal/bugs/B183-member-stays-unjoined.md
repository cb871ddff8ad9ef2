# B183: an empty member helped to elect a lagging one

**Found.** The developer of the store's fixes, once in about 270 rounds of random kills with one lost disk each.
Allocator 2 had lost its disk and allocator 3 had just been promoted. Member 1 started first, with the newest log. The
other two formed a quorum, and member 1 answered no client call for 40 s. Seven more runs with that seed did not repeat it.

**Cause.** A regression of the fix of B70, found by reading. A start without a quorum counted only the voters that the
newest member listed, and while etcd replays its log it lists the members of an earlier time. Allocator 2 thus overlooked
the lagging member 3 and started too. The two elected a leader that lacked committed entries, which member 1 could not
follow. With member 1 cut off at that moment, two of three runs showed the same symptom, and the cell halted because an
acknowledged write was missing. The logs of the first sighting were not kept, so only the symptom ties it to this cause.

**Fix.** A member that may start only because the list leaves out another waits until that list has been the same for 5 s.

A list can stay outdated for longer, as when the newest member crashed before it learned that a promotion was committed,
or lists five voters where a lagging member lists three. A candidate counts votes among its own voters, so each report now
has those, from the member's snapshot and committed entries. A member waits if, with it, the members without the newest log
would be a majority of the voters of any one of them. These two cases were found by reading, and only the
`StartPolicyTest.FindsALaggingMember...` tests have them. Both fail without the count of votes.

**Test.** `test_empty_member_stays_back_while_the_newest_one_replays_its_log` in `tests/faults/test_store_members.py`.
Without the fix it failed in four of five runs. A first version dropped packets, and
the lagging member caught up as soon as that ended, so the test resets connections.

**Cost.** Such a start, beside a lagging learner or removed member, takes 5 s longer. In the two later cases the operator
may have to restart the lagging allocator on an empty directory.
