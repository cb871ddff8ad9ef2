# B863: A switch that kept crashing got its allocations back, and attracted new ones

**Found by** a tester. The same five allocations lost their contents in each of eight crashes.

**Cause.** A lost allocation prefers its former switch, a restarted switch is the emptiest, and nothing counted failures.

**Fix.** `SwitchFailures` marks a switch as unstable at its third failure in 10 minutes. Every choice of a switch then takes it last, and consolidation and rebalancing
leave it out. Followers count too, so a failover keeps the mark. A restart of every allocator forgets it, which costs at most three more failures.
If over half of the switches are unstable the cause is common, and none is avoided.

The operator gets a `switch_unstable` event. There is no alarm, which would need a field in the switch's status.

**Tests.** `test_switch_that_keeps_crashing_gets_no_new_allocations` was an expected failure. Two in `SwitchChoiceTest` are new.
