# B875: a test's discarded call was cancelled

**Found by** CI: `test_restarted_replica_knows_an_allocation_between_cells` failed once there, and in 4 of 180 runs alone. Its move never started.

**Cause.** The test discards the result of `start_call`, and gRPC cancels a call whose future is garbage-collected. The request usually left first.
About 14 other calls in the tests were discarded likewise.

**Fix.** `PendingCall` keeps every future until it is done, so no test has to.

**Test.** `test_call_continues_after_its_result_is_discarded`, whose call cannot finish before its result is collected.
