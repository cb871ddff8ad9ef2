# B118: the dashboard showed unknown figures as zero, and old rates as current

**Found by** the independent tester of the dashboard.

| Symptom | Cause | Now | Test |
|---|---|---|---|
| 0 queued requests without a quorum | `CompleteCells` did not keep the count | It keeps it, marked stale | `test_quorum_loss_shows_no_empty_queue` |
| Table totals of 0 after a restart without a quorum | The tables ignored `is_complete` | "Total unknown" | `test_allocator_that_starts_without_a_quorum_shows_no_empty_fleet` |
| An unavailable map called blocks free | It was drawn as an empty one | "unknown" | The same |
| 0 in the rate graph | Stale samples were stored as 0 | They leave a gap | None |
| Old rates in the tables after all switches restart | The leader keeps an allocation's rate across epochs, for placement | Unknown until the switch's rate is measured, and never above that | `FleetViewTest.TablesShowNoRateThatThePresentSwitchHasNotMeasured` |

The two browser tests failed on 0.2.0 and pass. The last row was not reproduced on real processes, and its test was written with the fix.
