# B302: balancers of two fleets shared their pins

**Found by.** The independent tester of the clients.

**Symptom.** A process with a balancer in each of two fleets bypassed by the pins of the other fleet.

**Cause.** Known pins and histories were keyed by the allocation ID, and each fleet numbers its allocations from 1.

**Fix.** They are keyed by a number that the handles of one allocation from one `Client` share.

**Test.** `test_balancers_with_the_same_id_in_two_fleets_keep_their_own_pins` in `tests/faults/test_balancer_bypass.py`.

**Cost.** Two clients of one process each scan a balancer, and do not share what they know.
