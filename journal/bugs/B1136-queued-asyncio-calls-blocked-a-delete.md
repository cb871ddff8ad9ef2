# B1136: queued asyncio calls blocked the delete that they waited for

**Found** by reading. With 256 creates in the admission queue, every other control call of the process waited for their queue timeout, also a delete that would have admitted them.

**Cause.** All control calls shared one pool of 256 threads, and a queued call holds its thread.

**Fix.** Calls with a queue timeout have a pool of their own.

**Rejected, by reading: calls without a thread,** through the `Client`'s asynchronous methods. The pool also paces a burst. An `asyncio.gather` of thousands of changes would exceed the 1,000 outstanding
changes of docs/limits.md, or a tenant's 256 entries in the admission queue, and be refused. So the same bound would have to be built again, beside a second path for results.

**Test.** `test_queued_creates_delay_neither_the_executor_nor_other_calls[256]`.

**Cost.** Up to 256 more threads. The 257th call with a queue timeout still waits for a thread before that timeout starts.
