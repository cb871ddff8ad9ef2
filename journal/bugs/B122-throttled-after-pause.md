# B122: `call_many` returned throttled capsules after a pause

**Found** by an independent tester of the data path. The process had been paused for 1.2 s.

**Cause.** The pause counted toward the time for which a batch resends throttled capsules.

**Fix.** Each poll counts for at most 50 ms.

**Test.** `test_batch_resends_throttled_capsules_after_a_pause` in `tests/faults/test_python_client.py`. It failed on
f9d3b18. The script `call_many_returns_throttled` exits with 0, and so does its control.

**Cost.** None.
