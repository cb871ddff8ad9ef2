# B407: a cell without switches started the steady clock from a wall clock

**Found by** the independent tester who checked request histories.

**Symptom.** One cell had no switches. The allocators restarted with clocks that were 600 s ahead, and a grace period of 300 s in another cell ended after 20 s.

**Cause.** The empty cell's leader waited for no switch. It started the clock of [B341](B341-durations-follow-wall-clock.md) before the other cell's switches had reported their time.

**Fix.** Such a cell starts the clock only if it is the fleet's only one.

**Test.** `test_cell_without_switches_takes_the_time_from_the_switches_of_another` in `tests/faults/test_wall_clock_steps.py` fails without the fix.

**Cost.** None. Until another cell resumes, the empty cell's own queue timeouts still follow the wall clocks.
