# B982: after a recovery, `Serve` again was refused for good

**Found** by the tester of the operations. The cache had moved after the backup, and `Serve` and `Accept` with a new client's handle failed with "probably of another fleet".

**Cause.** [B307](B307-server-for-two-fleets.md) took another token and switch for another fleet. The old handle's credential was revoked, so its record never caught up.

**Fix.** Handles whose clients have the same CA certificate are of one fleet. The token and the switch decide only otherwise.

**Test.** `test_server_accepts_a_new_handle_after_its_client_missed_a_rotation_and_a_move`.

**Cost.** Two fleets that were given one CA count as one.
