# B655: one late notice with 1,400 clients on the fleet's cores

**Open.** Found by [the site run](../site-run.md#faults).

**Symptom.** Three of twelve racks lost power with the leader. In one run of seven, the failover took 2.2 s and `lost` came after 2.9 s.

**Known.** The fleet, the generator and 1,400 clients shared eight cores of a machine at a load average of 130. The generator answered an eighth of its capsules in the second after the fault.
In two other runs the failover took 1.0 and 1.2 s. The clients' reconnections may have taken the cores. No profile was made.

**To repeat it,** give `watchers.toml` a `power_off` of racks 3, 10 and 11, 100 capsules/s for each switch and 40 changes/s.
