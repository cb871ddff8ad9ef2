# K15: a tenant update did not wait for a silent switch

Found by the developers, who had listed it as a limit.

**Symptom.** `tenant suspend` returned while a switch that the allocators could not reach went on executing capsules.

**Cause.** The barrier gave up on a switch that did not answer. It also took the receipt of the change for its
enforcement, although a long resize job delays the new bounds.

**Fix.** The answer waits until each switch of the tenant reports that the new access is in force, or is fenced.
Otherwise the call times out, and names the switch.

**Test.** `PolicyTest.ASuspensionWaitsUntilASilentSwitchCannotServe`, with
`ASuspensionWaitsForTheJobThatDelaysItOnTheSwitch`. It failed without the fix.

**First case.** `suspend_with_cut_switch` and its control pass.

**Cost.** Every update of a tenant, a resumption too, times out while one of its switches can be neither reached nor
fenced. The update is stored all the same. Up to one more report for each change of access.
