# B650: a congested network got five times the probes

**Found by** [the site run](../site-run.md).

**Symptom.** Once round trips exceeded 20 ms, a load host with 2,000 allocations and 27,000 capsules/s sent 97,000 datagrams/s. The hosts' tunnels dropped packets,
and the clients asked the allocators about every allocation that seemed unreachable.

**Cause.** An unanswered probe was repeated every 20 ms, whatever the round trip. A dead switch also got all five copies for as long as it was dead.

**Fix.** `ProbeRounds` numbers each copy, measures the round trip, and sends two to five copies in a round. Loss does not reduce their number. An allocation that is already unreachable gets two.

**Tests.** `ProbeRoundsTest`.
