# B389: delayed messages of a former cell erased a switch's contents

**Found** as a lead from the review of [B339](B339-fenced-switch-changes-cells.md), and reproduced by the developer of the fix.

**Symptom.** A fenced switch was moved to another cell and got an allocation there. While that cell was silent, a probe and a Configure
of the former cell arrived, 4 s late. Afterwards a counter of 1,000 read 0, in the same epoch and without a loss notice.

**Cause.** A switch without a lease follows another cell that reports it as fenced. Nothing showed the age of that report. The former cell's
Configure emptied the switch, and its own cell then installed the allocation again.

**Fix.** A probe has the time, on the steady clock, at which its sender last knew its ledger to be current. A switch with allocations never leaves its cell for an older ledger.

**Review.** At first that held for empty switches too. The independent reviewer made the steady clock go back, with a restore and corrected
wall clocks, and a spare switch did not join for 40 s. `CellBindingTest` covers that.

**Wrong guesses.** A partition alone does not delay a Configure, because its connection fails. It takes a TCP proxy. The time of sending would not
do: a leader that resumes from a pause with the answer to an old commit sends a new probe from an outdated ledger.

**Test.** `test_delayed_messages_of_a_former_cell_change_nothing` in `tests/faults/test_switch_registration.py` fails without the fix.

**Cost.** One field in the probe.
