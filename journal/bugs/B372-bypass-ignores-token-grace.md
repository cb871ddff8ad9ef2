# B372: an endpoint refused a bypass with a token that it had not received

**Found by** the independent tester of the data plane and clients.

**Symptom.** A token was rotated with a grace period while the origin reached no allocator. When the switch paused, reads timed out.

**Cause.** A switch's forward has the secrets of the current and a replaced token. A bypass had only the client's.

**Fix.** From a forward that has its own secret in second place, an endpoint learns the first, and accepts it in bypasses until its own token changes.
Whoever could forge that forward can already forge a bypass.

**Reverted.** A bypass also had the secret of its handle's previous token. A handle does not know the grace period, and the independent
reviewer showed that an endpoint with a revoked token then answered bypasses. `test_endpoint_with_a_revoked_token_accepts_no_bypass` covers that.

**Second fix.** That took one forward after the rotation, and by UDP, because a forward in a lane has no secrets. The switch now sends a *token notice*, an empty forward,
when it gets the deadline of a grace period, which is before the rotation returns. It does not send one earlier, because a rotation without a grace period also keeps the old token for a while.
An endpoint that has missed several rotations answers with its report, and gets a notice for its own token. Probes with a replaced token repeat a lost notice.
The servers of a UDP balancer are endpoints too, so a notice needs a lane or an earlier request of an endpoint at that switch. It costs a datagram for each endpoint and rotation,
and up to ten a second while a process uses a replaced token.

An endpoint built with release 0.3.0 got 41 notices in two runs and delivered none: it holds a forward until the switch answers a clock query, and stream 0 gets no answer.
A new endpoint also worked with switches of 0.3.0, which reject a report by token ID and send no notice.

**Third fix.** A switch that had sent the endpoint no forward since a move or a new epoch could not tell it from a plain server, and sent no notice.
The probes of a process whose endpoint accepts the allocation now have a hint bit, which release 0.3.0 ignores. It costs no datagram.
The tests are `ProbeOfItsProcessMakesAnEndpointKnown`, `ProbesTellTheSwitchOfAnEndpoint` and `test_origin_with_a_replaced_token_accepts_a_bypass_after_a_move`.
The former version of that test silenced the switch at once, so it raced with the first probe. It now lets only the origin reach the switch until a bypass succeeds.

**Second reading.** A tester who did not write that replacement found the two tests together as strict as the former one. The passing test keeps the final check, but is weaker by itself,
because the origin may first reach the new switch for up to 30 s. It still sends the origin no forward, so only the hint can pass it.
The immediate case is now the strict expected failure below. In each of three runs, the first passed and the second failed as expected.

**Still open.** No probe of the endpoint's process reaches the new switch before that falls silent. A move could carry the fact to the new switch, but a new epoch could not.
`test_origin_that_was_paused_in_a_move_and_a_rotation_accepts_a_bypass` is the expected failure.

**Limit.** An endpoint that has the new token refuses a bypass with only the replaced one, whose deadline it does not know.

**Rejected.** The replaced secrets in each record: there are up to 256, and a bypass has room for one. The new secret in the answer to a
probe with the replaced token: the holder of a leaked token would learn it.

**Test.** `test_origin_with_a_replaced_token_accepts_a_bypass` in `tests/faults/test_endpoint_delivery.py` fails without the fix.
Its cases without a forward, and `TokenNoticeTest`, cover the second.
