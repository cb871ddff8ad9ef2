# B210: a get of over 128 keys waited twice for a silent switch

**Found by** the independent tester of the clients. It took 303 ms instead of 150.

**Cause.** Each batch waited by itself, and only the prober, after up to 200 ms, made the front end avoid the switch.

**Fix.** An unanswered lookup makes its worker avoid the switch for 150 ms, by which time the prober has noticed a
silence.

**Test.** `test_get_of_several_batches_waits_once_for_a_silent_switch` in `tests/faults/test_memcached_replies.py`
failed without the fix. The tester's script exits with 0.

**Cost.** After an unanswered lookup, a worker's reads go to the origin for 150 ms.
