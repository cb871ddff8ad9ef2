# B375: an endpoint that had missed dozens of rotations dropped forwards

**Found by** the independent tester who checks recorded histories.

**Symptom.** An endpoint reached no allocator during 40 rotations with a long grace period. About half of the forwards timed out.

**Cause.** A forward has room for one replaced token's secret. Retransmissions vary it, and the timeout can come before the endpoint's turn.

**Fix.** An endpoint that knows neither secret sends a clock query to the switch in its handle, never to the forward's unauthenticated source.
The switch records which replaced tokens endpoints use, and adds to each repeated forward a copy with one of their secrets. After 256
rotations, each of 300 calls took at most 2 ms.

**Rejected.** Using the recorded secret in half of the retransmissions, without a copy, still leaves a capsule to chance. Using it in all
would starve an endpoint of 0.2.0 that has another token.

**Second fix.** The independent reviewer found that the report went to a former switch if the endpoint's handle had also missed a relocation. The forward's source
now gets a report too, which names the token by a second hash. That reveals no secret and authenticates nothing: whoever replays it only marks a token that an endpoint has.

**Limits.** An endpoint or a switch of 0.2.0 still depends on the variation. A capsule that expects no reply is not retransmitted.

**Test.** `test_endpoint_gets_forwards_after_many_missed_rotations` in `tests/faults/test_endpoint_delivery.py` fails without the fix.
Its case with a crash, and `TokenNoticeTest.TokenIdSelectsASecretButAuthenticatesNothing`, cover the second.

**Cost.** While several tokens are in their grace periods and an endpoint has used one, a repeated forward is sent twice.
