# B1081: a fill kept moving allocations to a switch that kept crashing

**Found by** an independent tester, on real processes: 147 losses in five crashes after the `switch_unstable` event. It is the rest of [B863](B863-crashing-switch-attracts-allocations.md).

**Cause.** Three choices of a destination did not ask whether a switch is avoided: the fill, the move of an affinity group, and the move before a resize in two steps.

**Fix.** The fill of an avoided switch ends. Pausing it would feed the switch again 10 minutes after its last crash, and keep `switch add` waiting. The other two try avoided switches last.

**Tests.** Three of `SwitchChoiceTest`, one for each. The tester's script now has no loss after that event.
