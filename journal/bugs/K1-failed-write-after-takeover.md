# K1: a failed store write landed under the next origin

**Found by.** Known from [the design of the takeover](../cache-takeover.md), and reproduced by an independent tester.

**Symptom.** A store write returned an error, the origin was replaced, and the write landed. One read returned the
new value and a later one the old.

**Cause.** Only the old process knew of the failure. It cleared the write's registration as after a success.

**Fix.** An origin's first failure marks the control table as having unregistered writes, which it repeats in each
new epoch. Until a later check has found it still the owner, it overwrites and clears no slot, so a kill at any
point leaves either the registration or the mark. A successor then calls `FenceEarlierOrigins`, or else keeps
digests of its fills.

**Rejected.** Keeping each failed key's slot would use up the slots in one outage of the store.

**Test.** `CacheTakeoverTest.WriteThatTakesEffectAfterItsErrorAndATakeoverStaysLinearizable` closes the origin after
each step of that. It fails with the mark disabled. The reproduction script and its control exit with 0.

**Cost.** Writes wait three round trips after the first failure. Successors whose store cannot fence keep digests
for all keys, in up to 9 MB.
