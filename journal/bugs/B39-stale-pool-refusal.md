# B39: a pool change was refused on an outdated record

**Found by.** The independent tester of the services.

**Symptom.** A removal or drain answered `NOT_FOUND` for a backend whose addition had returned.

**Cause.** Only changes went through the compare-and-set. Refusals came from the handle's cached record.

**Fix.** A refusal is confirmed by an empty update with the expected version. If that fails, the edit is repeated on
the newer record.

**Test.** `test_change_sees_a_backend_that_another_client_has_just_added` in `tests/faults/test_balancer_changes.py`
fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** Such a refusal takes a control call, and so needs a quorum.
