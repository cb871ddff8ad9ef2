# B244: pin scans throttled the tenant's other capsules

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** When 16 processes opened a balancer at a limit of 10,000 capsules a second, some capsules for another
allocation were throttled.

**Cause.** A process knows neither the tenant's limit nor the number of other scans, and slowed down only once the bucket
was empty.

**Fix.** A scan's capsules have a byte set in their header, and the switch throttles those once 20% of the bucket is used. The byte was reserved,
and a switch of 0.2.0 ignores it. It would have refused a new flag.

**Failed attempt.** At first each throttled batch still slowed the rest of the scan. The independent reviewer showed that bursts within the
tenant's limit then stalled it (`test_bursts_within_the_limit_do_not_stall_a_pin_scan`). Now the last capsule of a batch is an ordinary one, and only
its throttling slows the scan for good. Dropping the slowdown would have let a scan take the whole rate on a switch of 0.2.0.

Scans could then still use half of the bucket, and held it there. The next reviewer's bursts of 70% of it lost about 1,100 capsules in 16 s, and lose
none now. `BackgroundCapsuleTest` fails with the earlier share.

**Rejected.** A lower constant rate only raises the number of processes that it takes, and delays every bypass.

**Test.** `test_pin_scans_do_not_throttle_other_capsules_of_the_tenant` in `tests/faults/test_service_pacing.py` fails without the fix.

**Cost.** During scans the tenant's other capsules may have a burst of only 80 ms. A scan makes no progress while they use the whole rate.
