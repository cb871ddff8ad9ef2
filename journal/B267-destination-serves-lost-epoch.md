# B267: The destination of a move serves an epoch that was declared lost

**Found** by the independent reviewer of the switch's fixes. **Open.**

**Cause.** B215's fix declares the loss of a failed source without the destination's report. Only a command over TCP stops a
destination that has activated. Until then it acknowledges the writes of a client that reaches no allocator.

No fix was attempted. Probes could carry the lost epoch over UDP. B215's fix stays, because its bug took one fault fewer and
left every client without a notice.

**Test.** `test_destination_without_commands_stops_serving_a_lost_epoch` is expected to fail.
