# B1326: shards of a refused create have served (open)

**Found by** the tester of the [independent check](../independent-check.md#the-check-after-the-last-fixes), with seeds 71003 and 74000. A script repeated it in 2 of 2 runs, and passed without the fault.

**Symptom.** A sharded create is refused, because one shard's switch fails and no other has room. Its other shards have acknowledged writes for about 1 s,
from clients that opened them from a list or a watch. Those clients get `deleted`. guarantees.md says that the record of such a create is "deleted without having served".

**Cause.** `StoreNewShards` stores each shard as an ordinary record, which is listed with its token and which its switch serves once it is installed.
`AwaitsOtherShards` delays only the answer to the create, on shard 0. When a shard cannot be placed again, `AdvanceShardSet` deletes the others, whether or not they have served.

**No fix was tried.** It was found after the last change of the product. No client may use a shard before the create can no longer be refused.
Lists, watches and reads could withhold the shards or their tokens until shard 0 completes, and would then have to publish all of them, also after a failover.
Or the switches could install the shards without serving them, and activate them in a second step. That adds a round trip to each sharded create, and a state to the switch's protocol.

**Test.** `KnownIssueTest.NoShardOfARefusedCreateHasServed`, an expected failure in the simulated fleet. Two shards acknowledge a write before the refusal. In its control without the fault, all three do and the create succeeds.
