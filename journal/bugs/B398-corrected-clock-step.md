# B398: after a corrected clock step, new request IDs got `UNKNOWN` (partly fixed)

**Found by** the independent tester who checked request histories.

**Symptom.** One allocator's wall clock was a day ahead for 6 s. Once results had been dropped, every new ID from a correct clock got `UNKNOWN`.
IDs with the time of `GetAllocators`, such as the libraries', still ran.

**Cause.** The fleet's clock followed any allocator's wall clock ahead, and never goes back. Dropped results then had later times than the new IDs.

**Fix.** A running allocator advances the fleet's clock only as far as another's wall clock confirms, by the offsets that the store already has.

**Regression.** The independent reviewer restored a backup of three allocators to one, and the fleet's clock no longer followed its corrected clock. Only the offsets of
allocators in the fleet file now count. `test_fleet_clock_needs_no_confirmation_by_removed_allocators` fails without that.

**Open.** A step of two clocks, or of one at its allocator's start, still counts. The stored offsets may then predate an outage or a restore, and
a recovery's time must not be behind any lost request. Setting the fleet's clock back would run dropped requests again. Keeping
gaps in the times of dropped results would change every place that has one bound, which includes the switches and the formats of 0.2.0.

**Test.** `test_request_id_of_a_correct_clock_runs_after_a_corrected_step` in `tests/faults/test_wall_clock_steps.py` fails without the fix.
Its case of a start is the expected failure.

**Cost.** When all clocks step ahead, IDs with the new time get `UNAVAILABLE` for about 1 s.
