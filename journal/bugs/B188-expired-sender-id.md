# B188: Periodic one-way capsules adopted an expired sender ID

**Found** by an independent reviewer. With one `submit` and `poll(0)` every 62 s, no capsule executed.

The answer with the ID lay in the socket until the next poll, and was then taken as fresh. An answer to a request that is
30 s old is now ignored. That alone would time out every capsule of such a caller. So the first `Poll` after 30 s without one
waits up to 50 ms for the IDs of one-way capsules, as `Flush` does. That wait is the cost.

The caller's very first capsule can still time out, as can all of them if a round trip takes over 50 ms. They are no longer
reported as sent. The test is in `tests/faults/test_one_way_capsules.py`.
It failed on f9d3b18. The reviewer's script and its control exit with 0.
