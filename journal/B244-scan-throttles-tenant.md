# B244: pin scans throttle the tenant's other capsules (open)

**Found by.** The independent reviewer of the fixes to the services.

**Symptom.** When 16 processes opened a balancer at a limit of 10,000 capsules a second, some capsules for another
allocation were throttled.

**Cause.** A process knows neither the tenant's limit nor the number of other scans, and slows down only once the bucket
is empty.

**Fix.** None yet. A lower constant rate only raises the number of processes that it takes, and delays every bypass. The
switch would have to refuse scans before other capsules.

**Test.** `test_pin_scans_do_not_throttle_other_capsules_of_the_tenant` is an expected failure.
