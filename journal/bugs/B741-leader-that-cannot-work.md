# B741, B726, B744, J28, L5: a leader that could not work kept its role

**Found** by the testers of the history (B741, B744) and of the ledger (B726), and by the audits of the journal (J28) and of the tests (L5).

| ID | Trigger | Effect | Cause |
|---|---|---|---|
| B741 | The leader's link drops large packets, or half of all | No change and no `lost` until the fault ends | Raft's heartbeats passed and its appends did not. A campaign for the ledger is a write, so nobody was elected |
| B726 | Each sync of the leader's disk takes 100 ms | `lost` after 2.3 to 3 s | No rule moved a leadership for latency, and the leader pulled etcd's to its slow member |
| B744 | The leader has no TCP to the switches | `lost` after 5 s | Only a `Configure` carries an exclusion, and the leader stepped down after 4.5 s |
| J28, L5 | The same for one switch of 2,048 | Its changes wait for 145 s | The fix of B652 made that time grow with the fleet |

**Fix.** A follower takes over from a leader with faulty links, a slow disk or stalled commits, and relays the commands that a switch does not confirm. [The design](../leader-judge.md) has the rules and their cost. [B991](B991-late-notice-under-a-lossy-leader.md) remains.

**Tests.** `test_notice_with_impaired_leader.py`, `LeaderJudgeTest`, and `CommandRelayTest`.
Three tests had required the step-down that is now gone. Their replacements require the change to succeed sooner than that could:

| Former test | Replacement |
|---|---|
| `FailoverTest.OneSwitchThatConfirmsNoCommandReplacesTheLeaderOfALargerFleetLater` | `AFollowerRelaysTheCommandsOfASwitchThatTheLeaderCannotCommand` and `ASwitchThatConfirmsNoCommandOfAnyReplicaCausesNoElection` |
| `test_leader_that_cannot_command_a_switch_does_not_get_the_leadership_back` | `test_followers_relay_every_command_of_a_switch_that_the_leader_cannot_command` |
| `test_allocator_that_cannot_command_a_switch_does_not_keep_the_cell_after_a_failover` | `test_successor_that_cannot_command_a_switch_changes_its_allocations` |
