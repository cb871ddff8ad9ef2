# B404: a dropped result with a future time blocked every change

**Found by** the independent tester who checked request histories.

**Symptom.** An allocator's clock stepped a day ahead. It accepted a request ID with that time, and crashed before it stored the fleet's clock.
Once that result was dropped, every change of the cell got `UNKNOWN`.

**Cause.** New IDs took their time from a fleet clock that was behind the dropped results.

**Fix.** [B398](B398-corrected-clock-step.md) ignores the step of one running allocator. For the other steps, a leader advances the fleet's clock beyond its dropped results.

**Test.** `RetryWindowTest.ADroppedRequestIsRefusedWhateverTheLeadersClockShows` fails without the fix.

**Cost.** IDs from wall clocks are then refused, as in B398.
