# B254: an empty duration was taken for 0

**Found by** the independent tester of the operator's tools, as a lead. `--previous-token-ttl "$UNSET"` revoked the token at once.

**Cause.** The argument parser converts empty text to 0.

**Fix.** The options that `AddSecondsOption` declares refuse it.

**Test.** `test_empty_grace_period_rotates_no_token` in `tests/faults/test_command_safety.py` is that case, and failed without the fix.

**Cost.** None.
