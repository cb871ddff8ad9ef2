# B930: around the upgrade from 0.3.0, a repeated clear erased a later epoch

**Found** by an independent tester, as a regression of 25c1ec5b, the [fix of B784](B745-repeated-clear.md). `capsule alloc clear --request-id X` ran, the switch crashed,
the tenant wrote in epoch 2, and the same command ran again.

**Cause.** That commit removed the guards of Python and the command line, which demand an epoch with a request ID, because the leader now stores the first copy's epoch.
But a leader of 0.3.0 stores none, so its successor has none either. And a follower of 0.3.0 ignores `first_copy_epoch`: it ran the command on the peer that came with that field.

**Fix.** Both guards are back. If a copy names another epoch than the first, the leader answers with `first_copy_epoch` alone, and the relay looks that epoch up.
A relay of 0.3.0 finds no allocation in that answer and returns `DATA_LOSS`, whose message names epoch 0.

**Tests.** `test_clear_repeated_through_a_replica_of_release_0_3_0_keeps_a_later_epoch` in `test_upgrade.py`, and `test_repeated_clear_does_not_run_in_a_new_epoch`.

**Cost.** One more lookup for a repeat that names another epoch. In C and Go, a clear whose first copy reached a leader of 0.3.0 can still run again in a later epoch, as it could in 0.3.0.
So can any clear whose repeat reaches such a leader.
