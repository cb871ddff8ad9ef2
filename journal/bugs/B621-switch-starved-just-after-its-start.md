# B621: a switch that was starved just after its start could lose its contents

**Found** by `test_starved_switch_whose_fleet_file_has_outdated_allocator_addresses`, which restarts a switch and then starves it. Its first failure was wrongly put down to a loaded machine. It then failed on a quiet one.

**Cause.** The monitor looked for the switch's start every 200 ms, and then opened its files and took its page faults. The switch had its lease after 40 ms, and was starved after about 130.
That work then ran on the starved core, where a millisecond costs 0.8 s, and no report arrived in time.

**Fix.** The monitor looks every 5 ms, and the liveness thread shows its start at once instead of at the first probe. The creator of the packet thread names it, so that the earlier scan cannot miss it.

| Six restarts, in ms after the start | The monitor has opened its files | The switch has its lease |
|---|---|---|
| Before | 216-223 | 33-53 |
| After | 39-61 | 43-75, later in each restart |

A monitor that replaces a killed one while the core is starved still starts slowly.
