# B654: notices and service are late after a power loss at full size

**Open.** Found by [the site run](../site-run.md#faults), which has the figures.

**Symptom.** A quarter of 2,048 switches lost power with the leader. The last `lost` came after 8 s, 96% of the allocations served after 15 s, and changes waited for up to 19 s.

**Known.** The new leader's host had 45% steal. In `liveness_bench` the recovery of 7,654 allocations takes 3.4 s of the ledger thread on a busy machine, with a flat profile.
The last allocations wait for moves of neighbors, of which the leader runs one at a time.

**Tried.** [B653](B653-mass-loss-stalls-the-leader.md) ended the elections. Placing the largest allocations first saves 0.5 simulated seconds.

**Next.** Repeat it on hosts without steal, and profile the leader. Move several neighbors at once.

**After the bounded work.** `liveness_bench --switches 2048` tells all 7,697 allocations after 1.38 simulated seconds and serves them after 2.77. The ledger's thread needs 0.8 s of
a busy host's core until the last notice, and 3.2 s more until all serve. Simulated time omits that. So the leader's work alone does not explain a `lost` after 8 s, but could use up the
0.6 s of margin, and half a core would double it. That neither confirms nor refutes steal as the cause. A run of real processes at this size, or of B655 and B469, was not tried: the
only machine had a load average of 70 to 200.

**Repeated at full size** [once](../site-run.md#the-power-loss-again): the last `lost` came after 2.6 s, and 99% served after 10.5 s. Both still miss their targets.
