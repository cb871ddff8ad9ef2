# B43: one key came back as another number

**Found by.** The independent tester of the services.

**Symptom.** The key or flow 0x9e3779b97f4a7c15 was reported as a number that was never sent.

**Cause.** Its hash is 0, which marks an empty row, so it was replaced by another key's hash.

**Fix.** The hash is a permutation again. The balancer pins that flow in its second way, whose first word is not the
hash. Heavy hitters store it as 2^63, and the lowest bit of the row's count tells it from the key with that hash.

**Test.** `LoadBalancerTest.FlowWithTheHashZeroIsAFlowOfItsOwn` and
`HeavyHittersTest.ListsEachKeyWhoseHashHasASpecialEncoding` fail without the fix. The reproduction script and its
control exit with 0.

**Cost.** One instruction for each packet of a balancer, and five when a key takes a top row. What an earlier
release counted or pinned for that one key stays under the other number.
