# B42: the key with the highest estimate can be missing from a report (open)

**Found by.** The independent tester of the services.

**Symptom.** Key A got 10,000, then many light keys raised every counter, then key B of the same top row got 9,700.
B was listed, although A has the higher count and estimate.

**Cause.** A row compares each key's estimate as of its last addition. A's estimate rose afterwards, without a
capsule for A.

**Why it stays.** No code was changed. To compare current estimates, a capsule would have to read the row's key,
then that key's counters, then its own, and then write the row. A capsule accesses each array once, in order.
Finding the key with the highest count exactly needs memory in proportion to the number of keys, which is what a
sketch avoids.

Three approximations were worked through. A majority vote in each row loses A here too, because A has under half of
its row's weight. Subtracting the mean noise from each estimate lists A, but can then omit a later key with the
highest count and estimate, and gives up the bound below. Two keys in each row, or offering an evicted key again,
only move the boundary.

**What holds.** The listed key's estimate is at least the true count of every other key of its row. So an omitted
key exceeds the listed one by at most the sketch's error. The manual now says so.

**Test.** `test_key_with_the_highest_count_and_estimate_is_listed` in `tests/faults/test_heavy_hitters.py` is an
expected failure.
