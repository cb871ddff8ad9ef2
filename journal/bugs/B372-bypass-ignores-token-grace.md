# B372: an endpoint refused a bypass with a token that it had not received

**Found by** the independent tester of the data plane and clients.

**Symptom.** A token was rotated with a grace period while the origin reached no allocator. When the switch paused, reads timed out.

**Cause.** A switch's forward has the secrets of the current and a replaced token. A bypass had only the client's.

**Fix.** From a forward that has its own secret in second place, an endpoint learns the first, and accepts it in bypasses until its own token changes.
Whoever could forge that forward can already forge a bypass.

**Reverted.** A bypass also had the secret of its handle's previous token. A handle does not know the grace period, and the independent
reviewer showed that an endpoint with a revoked token then answered bypasses. `test_endpoint_with_a_revoked_token_accepts_no_bypass` covers that.

**Still open.** It takes one forward after the rotation. An endpoint that has
the new token refuses a bypass with only the replaced one, whose deadline it does not know.

**Rejected.** The replaced secrets in each record: there are up to 256, and a bypass has room for one. The new secret in the answer to a
probe with the replaced token: the holder of a leaked token would learn it.

**Test.** `test_origin_with_a_replaced_token_accepts_a_bypass` in `tests/faults/test_endpoint_delivery.py` fails without the fix.
Its cases without a forward are expected failures.
