# B361: a short pause ended a fill

**Found by** the independent tester of the operator's tools.

**Symptom.** The old switches paused for 0.7 s during `rack add`. It reported the new ones as filled, with no allocation.

**Cause.** A fill ended as soon as no move could start, and only switches that answered counted as sources.

**Fix.** It does not end while a fuller switch is silent and not declared down. It then starts over, so that a move that the silence failed is repeated.

**Test.** `SwitchFillerTest.AFillOutlastsAPauseOfItsSources` fails without the fix.

**Cost.** `rack add` waits for such a switch.
