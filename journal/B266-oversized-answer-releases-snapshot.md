# B266: A snapshot above the caller's receive limit is released

**Found** by the independent reviewer of the switch's fixes. **Open.**

**Cause.** gRPC discards the message and acknowledges the `PING` that follows, which the replica takes for delivery. Only
callers without `hold_snapshot` are affected.

No fix was attempted. Holding every snapshot above 4 MiB would get programs of 0.2.0, which confirm none, refused for good.

**Test.** `test_snapshot_above_the_receive_limit_of_a_plain_caller_stays_held` is expected to fail.
