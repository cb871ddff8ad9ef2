# B1055 and B992: a follower deposed the etcd leader that it was to help

**Found by** CI: `test_leader_whose_link_drops_large_packets_does_not_delay_the_notice[True]` failed once. It then failed 1 of 512 repeats, with `lost` after 2.2 s.

**Cause.** A follower campaigns for a successor whose member reports no leader. That member also has none during its own election, and the report could arrive after it had won.
The follower's campaign then deposed it. If the follower lacked the newest entry, the faulty member could win the next election. 21 of the 512 runs had a second campaign.

**Fix.** A follower does not campaign against a leader that is younger than a takeover. Every campaign names the leader and the term that it is to end, so a late one does nothing.

**B992.** A leader whose member stopped repeatedly took etcd's leadership back each time. Its member must now have answered for 2 s.

**Tests.** `LeaderJudgeTest.DoesNotCampaignAgainstASuccessorWhoseMemberHasJustBeenElected` and `AMemberThatStopsRepeatedlyDoesNotTakeTheStoresLeadership`.
