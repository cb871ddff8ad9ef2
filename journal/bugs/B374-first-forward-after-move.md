# B374: an endpoint that is busy for 5 s after a move dropped a channel's first forward

**Found by** the independent tester of the data plane and clients.

**Symptom.** A channel's first forward waited 6 s in the endpoint's socket while the allocation moved. The capsule timed out.

**Cause.** At-most-once delivery needs the clock of the switch that sent a stream's first forward. That switch authenticated the query by the
allocation's token, which it forgets 5 s after the move.

**Fix.** A switch that no longer has the allocation answers a query for a stream that it issued. The answer takes the place of the
`unknown_allocation` that any source got, has that rate limit, and is smaller than the query. It holds only the clock, which every forward shows.

**Rejected.** A longer redirect only moves the limit.

**Test.** `test_first_forward_is_delivered_long_after_a_move` in `tests/faults/test_endpoint_delivery.py` fails without the fix.

**Limit.** That switch relays no reply, so a client behind a NAT still times out.
