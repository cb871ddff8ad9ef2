# B654: notices and service are late after a power loss at full size

**Open.** Found by [the site run](../site-run.md#faults), which has the figures.

**Symptom.** A quarter of 2,048 switches lost power with the leader. The last `lost` came after 8 s, 96% of the allocations served after 15 s, and changes waited for up to 19 s.

**Known.** The new leader's host had 45% steal. In `liveness_bench` the recovery of 7,654 allocations takes 3.4 s of the ledger thread on a busy machine, with a flat profile.
The last allocations wait for moves of neighbors, of which the leader runs one at a time.

**Tried.** [B653](B653-mass-loss-stalls-the-leader.md) ended the elections. Placing the largest allocations first saves 0.5 simulated seconds.

**Next.** Repeat it on hosts without steal, and profile the leader. Move several neighbors at once.
