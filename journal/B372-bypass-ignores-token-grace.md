# B372: an endpoint refused a bypass with a token that it had not received

**Found by** the independent tester of the data plane and clients.

**Symptom.** A token was rotated with a grace period while the origin reached no allocator. When the switch paused, reads timed out.

**Cause.** A switch's forward has the secrets of the current and a replaced token. A bypass has only the client's.

**Fix.** From a forward that has its own secret in second place, an endpoint learns the first, and accepts it in bypasses until its own token changes.
Whoever could forge that forward can already forge a bypass.

**Rejected.** Sending the client's previous secret too: a client that opened after the rotation has none.

**Limit.** It takes one forward after the rotation. An endpoint that has the new token refuses a bypass with the replaced one, whose deadline it does not know.

**Test.** `test_origin_with_a_replaced_token_accepts_a_bypass` in `tests/faults/test_endpoint_delivery.py` fails without the fix. Its case without a forward is an expected failure.
