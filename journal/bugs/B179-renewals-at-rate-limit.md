# B179: a proxy's renewals exceeded the rate limit

**Found by.** The reviewer of the services.

**Symptom.** With 3,000 flows and 1,000 capsules a second, a quarter of the open flows lost their pins.

**Cause.** The fix of [B91](B91-drained-server-new-flows.md) renews ten times in each idle timeout, and an urgent
renewal had no priority over a fresh one.

**Fix.** After a throttled renewal, pins are renewed only at half of the timeout, and last for one and a half.
Renewals also pause for 50 ms, and a throttled lookup is repeated within its 100 ms.

**Failed attempts.** Renewing less often alone failed the new test in one of three runs, which passed eight of eight
once lookups were repeated. Without the longer pins, the script still lost 48 flows.

**Test.** `test_renewals_within_a_low_rate_limit_keep_every_pin` in `tests/faults/test_udp_proxy_flows.py` fails
without the fix. The reviewer's script and its control exit with 0.

**Cost.** For ten idle timeouts after throttling, a client can return to a drained server up to half a timeout after
its flow has ended.
