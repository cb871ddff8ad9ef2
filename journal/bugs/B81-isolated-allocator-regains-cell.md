# B81: an allocator that reached no switch got its cell back

Found by the independent tester of the allocator.

**Symptom.** `lost` took 24 s, and changes timed out.

**Cause.** The cell returned to its preferred replica on evidence about the store alone, and a leader steps down for
isolation only once in 30 s. A second isolation within that time had the same effect with one cell.

**Fix.** Every replica probes the fleet file's switches, and tells the others how many answer in each cell. A cell
returns only to a replica that reaches as many as its leader, a shutdown prefers the one that reaches most, and a leader
gives way to one that has reached over twice as many for 0.8 s.

**Test.** `faults/test_isolated_leader.py`. It failed without the fix.

**First case.** `isolated_allocator_regains_cell` and its control pass.

**Cost.** Two more probes a second from each allocator to each switch, beside the leader's ten. Switches that an
allocator's fleet file lacks are not counted.
