# B145: a second rotation ended the first grace period

Found by the independent tester who checks recorded histories.

**Symptom.** After two rotations with 60 s of grace each, the first token was refused at once.

**Cause.** A record and a placement held one replaced token.

**Fix.** They hold up to 64, each with its expiry. A rotation without a grace period still revokes all, as a leak requires.
A forward has room for two secrets, so retransmissions vary the second among the replaced tokens.

**Test.** `TokenTest.EachReplacedToken...` and `AtTheLimit...` failed when the earlier tokens were dropped.

**First case.** `second_rotation_ends_grace_period` and its control pass.

**Cost.** Additive fields, and the limit. An endpoint that has missed two rotations gets forwards only on retransmission.
