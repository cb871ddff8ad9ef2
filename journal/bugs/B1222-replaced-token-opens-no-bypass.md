# B1222: a token in its grace period opens no bypass (open)

**Found by** a tester of the clients.

**Symptom.** A client missed a rotation with a grace period, and the switch then crashed. Its reads timed out instead of going to the origin.

**Cause.** An endpoint accepts only its current and its next secret in a bypass, because it does not know the deadline of a replaced token. See the limit of [B372](B372-bypass-ignores-token-grace.md).

**Not built.** A token notice could carry the rest of the grace period. But notices are authenticated only by the secrets that every forward has, so any former endpoint could prolong a leaked token.
A sound fix needs the replaced secrets and their deadlines from the allocators.

**Test.** `test_client_with_a_replaced_token_bypasses_the_switch` is the expected failure.
