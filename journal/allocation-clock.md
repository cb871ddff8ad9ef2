# The clock of the `time` instruction

`time` read the host's wall clock, and never decreased. By reading, a step forwards therefore expired every flow of a
balancer, and a step backwards stopped time, so that a cache served expired values for as long as the step.

| Option | Verdict |
|---|---|
| Read the wall clock once, when the switch starts | A step usually corrects the clock. The switch would stay wrong, and each later move would have the effect of the step |
| The same, but converge at 0.05% | A step of one minute takes 33 hours |
| Send the allocation's time in a move | Each move loses the transit time, and the losses add up |
| An offset from the monotonic clock for each allocation. A move sends its difference from the source's wall clock | Chosen |

A step then has no effect on running epochs, and new ones get the corrected time. Only a move between hosts whose
wall clocks differ at that moment shifts the time. The cost is one load for each capsule that executes `time`, and
each batch reads one clock less. Neither was measured.

A move to a host whose clock was 11 days behind would have revived a cache's rows of an earlier origin. So a move also
sends the allocation's time, and the destination takes the later of the two results. Transit time is then lost only
when the destination's clock is behind by more than that.
