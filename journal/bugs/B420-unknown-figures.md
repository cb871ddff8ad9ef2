# B420: unknown figures were shown as facts

**Found by** independent tests of a failover. Prometheus counters fell to 0 and returned, which `rate()` counts as 246,667 capsules on an idle fleet. The
dashboard showed "0 throttled", and `capsule status` 0 capsules/s (U12).

**Cause.** A new leader has no report yet, and published its empty counters. An earlier fix had marked only the dashboard's capsule rate as unknown.

**Fix.** The leader, which alone knows what it has measured, omits counters without a report and flags rates without two. The metrics omit those series. Status, the
lists and the dashboard print `unknown`, JSON has `null`, and Python has NaN. An allocation's rate is unknown while that of its switch is. Marking each new
allocation instead would keep the fleet's total unknown for good at 40 changes/s.

**The residence** of a ring's frame began at a time that the tenant wrote. A tenant in a time namespace thus raised the histogram, and with it the share of delayed
datagrams that placement reads. Ignoring the tenant's time would hide the wake-up of a sleeping switch. So it counts only if it lies between the last scan that
found the ring empty and the present one. A tenant can still misstate a time within that interval.

**Tests.** `tests/faults/monitoring/test_dashboard_figures.py`.
