# B1251: after a recovery and `capsule fleet init`, `Serve` again was refused for good

**Found** by the tester of the operator's tools, with a restore for which one allocator needed a new address. `Serve` and `Accept` with the exported profile
failed with "probably of another fleet".

**Cause.** The fix of [B982](B982-serve-refused-after-recovery.md) identified a fleet by the text of its CA certificate. `fleet init` issues that again once it is a day old, so no test saw it change.

**Fix.** The CA's public key identifies the fleet.

**Test.** `test_server_accepts_a_new_handle_after_its_client_missed_a_rotation_and_a_move[True]`.
