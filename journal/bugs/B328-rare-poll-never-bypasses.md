# B328: a sender that rarely polled delivered nothing in a silence

**Found by.** The independent reviewer of the fix for [K11](K11-bypass-moves-pinned-flows.md).

**Symptom.** One-way packets timed out unsent if their sender called `Poll` without a timeout, less often than the channel's timeout.

**Cause.** The first `Poll` only started the read of the record, and the second found the capsule expired.

**Fix.** A `Poll` that comes 100 ms or more after the previous one waits for the read, as `Flush` does. A capsule that is confirmed but has
expired is still sent, with a new timeout.

**Test.** `tests/faults/test_one_way_bypass.py`.

**Cost.** In a silence such a `Poll` blocks for one read, at most 50 ms.
