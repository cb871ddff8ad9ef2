# B1023: the first capsules of a new epoch went into the lane of the dead switch

**Found by** the lead, who ran the balancer's fault tests through an agent. A switch was cut off, and then restarted. After the loss was adopted, the next capsules waited for their whole timeout.

**Cause.** A channel reused a lane to the same address unless that had ended. The link's TCP had not yet had its reset, so the capsules left the host, and their outcome was then unknown.

**Fix.** A relay marks its lanes while an echo is overdue, which is long before a switch can be replaced. An allocation or epoch that has not been on such a lane uses UDP until the mark is gone.

**Test.** `test_packets_wait_for_a_silent_switch[agent-loss]`.
