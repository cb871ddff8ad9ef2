# B106: A dead switch's backlog blocked a channel's other switches

**Found** by the independent tester of the clients. `Submit` refused capsules for a healthy switch for 0.6 s.

**Cause.** The capsules for the dead switch took all of `max_pending`.

**Fix.** Beyond half of `max_pending`, `Submit` refuses capsules for a switch that is unavailable, or whose full window
has been silent for 50 ms. The longest gap in the script is then 51 ms, and 50 ms in its control.

**Test.** `RefusalTest.SilentSwitchLeavesSlotsForOtherSwitches`. It failed without the fix. The script
`dead_switch_backlog_blocks_healthy_switch` exits with 0, and so does its control.

**Cost.** A silent switch gets half as long a backlog.

**Bursts.** A caller could fill all of `max_pending` before the silence was noticed. The last sixteenth is now refused to a switch
whose window is full or that has 64 datagrams in flight. The tests are `RefusalTest.BurstLeavesSlotsForOtherSwitchesBeforeASilenceIsNoticed`
and `test_burst_for_a_crashed_switch_leaves_room_for_another_switch`, which was an expected failure.

**Remaining.** A `max_pending` that fits 64 datagrams, about 3,000 capsules, can still be filled. Callers of such a channel
may rely on getting every slot. `tests/faults/test_small_channel.py` is the expected failure.

**Rejected.** Once one switch holds every slot, room for another takes an overflow of `max_pending`, by which callers size their own state,
or the end of a sent capsule before its timeout. Each breaks a promise of 0.2.0.

**Later.** [Credits](../credits.md) fixed the remaining cases.
