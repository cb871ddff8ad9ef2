# B193: A delivered one-way bypass completed as a timeout

**Found** by an independent reviewer. It was a regression of B152.

An endpoint on 0.0.0.0 sent its clock query from another address than the registered one, so the channel kept waiting. A
query from an unknown address now counts for the awaited endpoints with its port.
`BypassTest.ClockQueryMayComeFromAnotherAddressOfTheEndpoint` failed without the fix. The reviewer's script and its control exit with 0.
