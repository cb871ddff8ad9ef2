# B116: the dashboard showed 0 capsules a second after a failover

**Found by** the independent tester of the dashboard, who killed the leader under traffic. The page showed 0 as a fresh
rate for a second, and a quorum loss in that second kept it as the last known rate.

**Cause.** A rate needs two traffic reports, and the leader answered 0 until it had them.

**Fix.** `SwitchStatus.is_rate_unknown` is new. The dashboard's JSON has `null` for such a switch, for its allocations and for
every sum that includes them, and the page shows `unknown`. Keeping the previous view's rate was rejected, because views are built
on demand and it could be hours old.

The first fix also put `null` in the JSON's `health`, which must equal that of `capsule status`. An existing test caught that
when a quorum loss came within those seconds. `health` is unchanged again, and the page's total is a field of its own.

**Test.** `test_failover_shows_no_zero_rate_as_fresh` passes. It failed on 0.2.0, reading the field that the page showed then.

**Cost.** `packets_per_s` can be `null` in the dashboard's JSON. The field is additive, and a 0.2.0 leader never sets it.
`capsule status` and the library still report 0 for those one or two seconds.
