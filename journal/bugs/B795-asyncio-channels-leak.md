# B795: each distinct asyncio timeout leaked a channel

**Found** by the tester of the clients. A service that passed its remaining time as the timeout ran out of descriptors after
about 514 requests.

**Cause.** The reader of the loop kept each channel until the loop was closed.

**Fix.** A loop keeps only its 8 most recently used idle channels. Any other ends with its last user. Closing each at once would
give `aio.Channel().call(...)` a new socket for every call.

**Tests.** `test_discarded_channels_with_distinct_timeouts_release_descriptors`.
