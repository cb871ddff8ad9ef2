# B272, B273, B274: the window for slow endpoints broke working programs

**Found by** the independent reviewer of K17's fix, which caused them.

| ID | Symptom | Cause |
|---|---|---|
| B272 | `Submit` refused 214 of 700 forwards at 70 a second | After one fast reply, any slower one counted as queueing |
| B273 | An endpoint that answers whole groups never got one | Forwards beyond the window waited for an earlier reply |
| B274 | One gap of 0.3 s between polls gave timeouts again | The round trip was measured only up to the previous poll |

**Fix.** The window is undone, because these need no overload and K17 does.

**Test.** `test_endpoint_gets_a_whole_group_before_it_answers` in `tests/faults/test_overload.py` failed with the window. The scripts of B272 and
B273 exit with 0. B274 is a case of K17 again.

**Cost.** K17 is open for `Submit`.
