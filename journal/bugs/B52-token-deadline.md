# B52: a replaced token never expired without a quorum

Found by the independent tester who checks recorded histories, and by two others.

**Symptom.** A token with 1 s of grace overwrote a word 10 s after its rotation, with two allocators down.

**Cause.** Only the leader removed the token.

**Fix.** The placement carries the expiry, and each Configure the leader's time. The switch converts both to its monotonic
clock, and the packet thread checks the token and its relay secret against that. A move's destination, a new epoch and a
redirecting source get the same expiry. The rotation is answered once the switch has confirmed it.

**Rejected design.** Counting from the switch's receipt of the new token needs no second step. But if the quorum is lost
before the announcement, the only token that clients know would expire.

**Test.** `TokenTest.TheSwitchHasTheDeadline...` and `MovesAndANewEpoch...` failed with the deadline disabled.
`IngressTest.SecretOfAReplacedTokenExpiresWithIt` covers relays, and was not run without the fix.

**First case.** `replaced_token_outlives_ttl_without_quorum` and its control pass.

**Cost.** A rotation with a grace period takes one more commit and round trip. The deadline is late by the delay of the
Configure. The fields are additive; it applies once both the leader and the switch are upgraded.
