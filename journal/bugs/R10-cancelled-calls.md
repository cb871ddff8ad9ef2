# R10: a thousand cancelled calls ended a control connection

**Found** by a review, and shown by the tester of the ledger with 2,000 cancellations.

**Cause.** nghttp2 tolerates 1,000 resets and then 33 a second, but a tenant may have 4,096 calls and start 1,000 a second. The library resets each losing hedge.

**Fix.** The limit is twice the tenant's: 8,192, and 2,000 a second.

**Test.** `test_client_keeps_its_connection_after_it_cancels_all_its_calls`.

**Cost.** A hostile client gets more resets from each connection. Its reading time and its calls are limited as before.

That test first paused the switches, and failed once in CI before it reached its check: without voters the allocator refuses the creates after about 1 s, so a slow start left too few to cancel.
It now pauses the allocator, and requires that all 2,000 calls are cancelled instead of 1,500. It fails on 5569e67e in 6 of 6 runs.
