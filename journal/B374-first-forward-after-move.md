# B374: an endpoint that is busy for 5 s after a move drops a channel's first forward (open)

**Found by** the independent tester of the data plane and clients.

**Symptom.** A channel's first forward waited 6 s in the endpoint's socket while the allocation moved. The capsule timed out.

**Cause.** At-most-once delivery needs the clock of the switch that sent a stream's first forward. That switch authenticates the query by the
allocation's token, which it forgets 5 s after the move.

**Fix.** None was tried. An answer without the token would ignore the tenant's allowed networks, and a longer redirect only moves the limit.

**Test.** `test_first_forward_is_delivered_long_after_a_move` in `tests/faults/test_endpoint_delivery.py` is the expected failure.
