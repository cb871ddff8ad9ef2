# B981: one hung store call made another key unreadable, and an overdue write began late

**Found** by the tester of the operations, with `[store] * 32` in two caches or two `Serve` calls. It came with [B781](B781-concurrent-store-calls.md).

**Cause.** A thread took a job and then waited for the lock of its store, which the hung call held. No other thread could run or refuse that job.

**Fix.** A thread takes a job only with that lock. Otherwise it wakes another thread, and waits without a job.

**Tests.** `test_blocked_call_of_another_cache_delays_no_key` and `test_write_that_outlasts_its_timeout_behind_another_cache_never_begins`.
