# B358: a clear hid a first origin without a `Client`

**Found by** the independent tester of the data plane and clients.

**Symptom.** The first origin served a handle whose `Client` was closed. During its slow store write the cache was cleared, and a successor
filled the old value. The write was acknowledged, and reads kept returning the old value.

**Cause.** Such an origin cannot [record itself](B304-clear-hides-earlier-origin.md), so the successor took itself for the first.

**Fix.** An origin that is not on record invalidates again after each store write, before it replies. A successor to which such an origin,
or one of release 0.2.0, hands over now makes the record.

**Still open.** After a clear, the successor does not wait for that origin's lease and keeps no digests. No node has a trace of the origin.
Refusing a handle without a `Client` would end programs that work with 0.2.0, and waiting in every first `Serve` would cost each new cache
5.6 s. A flag in the allocation's record that a clear sets would close the gap, and has not been tried.

**Test.** `test_write_of_a_first_origin_without_a_client_is_seen_after_a_clear` in `tests/faults/test_cache_fencing.py` fails without the
fix. The case `closed_client_and_clear` there is the expected failure.

**Cost.** Each write of such an origin takes a second round trip, and does not refill its row.
