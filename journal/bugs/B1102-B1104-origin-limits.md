# B1102, B1104: operations failed at two limits of a cache's origin

**Found by** a tester of the clients, on a healthy fleet.

## B1102: the 256 MiB of transfers

**Symptom.** Of 100 clients that each wrote and read eight values of 1 MiB, 60 failed. So did every large read after 256 cancelled uploads, for two timeouts.
With 100 readers, their first capsules evicted each other's downloads until the three restarts were used up.

**Cause.** A full origin refused a transfer, the client took that as final, and nothing ended an abandoned upload.

**Fix.** Transfers [wait for room](../cache-transfer-queue.md). The same 100 clients, and 200, now all succeed, also with the default timeout.

**Tests.** `CacheTransfersTest` and `test_cancelled_writes_leave_room_for_a_large_read`, which was the expected failure.

## B1104: the rate limit

**Symptom.** With 16 clients at 2,000 to 5,000 packets/s, writes ended with `kAborted`.

**Cause.** A write needs a second token for the origin's registration. The origin probed with one throttled registration at a time, up to 20 ms apart, and the
clients took the tokens in between.

**Fix.** A capsule with `retry_on_throttle` has a priority bit. For 1 s after the switch has throttled one, other capsules leave a quarter of the burst, which
is the tokens of 25 ms. The bit is in a byte that release 0.3.0 ignores.

That left 9 calls in 10 s which were throttled for a whole timeout, of 2 before. All clients resent every 32 ms, so one that followed another always found the bucket empty.
The backoff now has jitter, and four runs had no error.

**Rejected.**

- An overdraft for such capsules. It is simpler, but a tenant's burst would be 125 ms instead of the promised 100.
- Faster probes of the origin. By calculation it gets under half of the tokens beside 100 clients, and none beside an open loop.
- Clients resend as background capsules. Any other sender of the tenant would then starve them.

**Tests.** `PriorityCapsuleTest`, `RateLimitTest`, `CapsuleThatIsRepeatedWhenThrottledHasPriority` and `ThrottleBackoffTest`.

**Cost.** One comparison for each capsule of a tenant with a rate limit. When the reserve begins, the tenant's other capsules are throttled for 25 ms. Below about 20 packets/s the burst is too small for a reserve.
