# B652: one stalled switch of 2,048 replaced the leader

**Found by** [the site run](../site-run.md).

**Symptom.** On congested hosts, leaders stepped down after 7 to 20 s because a switch had confirmed no command for 5 s. Each election delayed all changes, and added to the congestion.

**Cause.** The rule dates from cells of 64 switches with their own leaders. In a fleet of 32 cells, such a switch is 32 times as likely, and an election costs 32 times as much.

**Fix.** The leader adds up the time of all stalled switches, and steps down at 4.5 s for each 64 switches of the fleet. Fleets of under 128 switches behave as before.

**Cost.** If only the leader cannot command one switch of 2,048, that switch's changes wait for 145 s. It keeps serving, and gets no new allocation.

**Test.** `FailoverTest.OneSwitchThatConfirmsNoCommandReplacesTheLeaderOfALargerFleetLater`.

**Since then** [a relay](B741-leader-that-cannot-work.md) has replaced this rule and its test.
