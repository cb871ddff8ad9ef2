# B783, B862: a failed asyncio batch wrote after it had raised

**Found** by the testers of the client libraries and of the public interfaces. `put_many` raised for one invalid key, and its other items then
replaced a later, acknowledged put. `invalidate_many("user:1")` invalidated six keys of one letter.

**Cause.** `asyncio.gather` raises at the first error and leaves the other tasks running, and `capsule.aio` did not share the conversions of the
blocking batches. Those validated only 4,096 items ahead, so they too wrote before an `InvalidArgumentError`.

**Fix.** Both interfaces convert and validate a whole batch with the same two functions before they send anything, and one check refuses
a single key, also in `add_many`. The asyncio batch waits for every operation that it has started. A cancelled operation submits no further capsule.
C, Go and C++ have no batch calls.

**Test.** `python/test_batches.py`.

**Cost.** An asyncio batch copies its items once more, and raises up to one timeout later.
