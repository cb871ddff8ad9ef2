# B375: an endpoint that has missed dozens of rotations drops forwards (open)

**Found by** the independent tester who checks recorded histories.

**Symptom.** An endpoint reached no allocator during 40 rotations with a long grace period. About half of the forwards timed out.

**Cause.** A forward has room for one replaced token's secret. Retransmissions vary it, and the timeout can come before the endpoint's turn.

**Fix.** None was tried. It needs more secrets in a forward, which an endpoint of 0.2.0 cannot read, or a message that names the endpoint's token.

**Test.** `test_endpoint_gets_forwards_after_many_missed_rotations` in `tests/faults/test_endpoint_delivery.py` is the expected failure.
