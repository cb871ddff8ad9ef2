# B358: a clear hid a first origin without a `Client`

**Found by** the independent tester of the data plane and clients.

**Symptom.** The first origin served a handle whose `Client` was closed. During its slow store write the cache was cleared, and a successor
filled the old value. The write was acknowledged, and reads kept returning the old value.

**Cause.** Such an origin cannot [record itself](B304-clear-hides-earlier-origin.md), so the successor took itself for the first.

**Fix.** An origin that is not on record invalidates again after each store write, before it replies. A successor to which such an origin,
or one of release 0.2.0, hands over now makes the record.

**Second fix.** After a clear, the successor still did not wait for that origin's lease and kept no digests. The first clear or load of an
allocation with one endpoint now raises `memory_change_count` before it runs, and an origin is the first only while that is 0.

**Regression.** The independent reviewer found that a handle without a `Client` could then not serve a new cache that had been cleared. It
now waits for the lease and keeps digests instead, without a record.

**Rejected at first.** Refusing every handle without a `Client` would end programs that work with 0.2.0. Waiting in every first `Serve` would cost
each new cache 5.6 s. Counting without an endpoint would delay other services' clears for an origin that gets no request.

**What remained.** A successor without a `Client` cannot see a count that is newer than its handle. An allocator of 0.2.0 does not count.
Without a record, an origin of 0.2.0 that gets the successor's address back can resume. A load that the switch refuses is counted too: the
count must precede the command, and only the switch knows the row counts at that point.

**Final fix.** All of this inferred an earlier origin from traces. The [origin generation](../cache-origin-generation.md) records it, and
a handle without a `Client` is refused. A [clear starts a new epoch](../managed-allocations.md), so nothing is counted. 4acd51a was the
last commit with the count and the second invalidation.

**Test.** `test_handle_of_a_closed_client_is_refused` and `test_first_origin_waits_for_no_lease_after_a_refused_load_and_updates`.
