# B933: many readers of silent switches delayed other large snapshots

**Found by** the author of the fix for [B743](B742-waiting-memory-commands.md), by reading, and later reproduced: 300 tenants read large tables of nine switches that got no TCP.

**Cause.** Each tenant's command took one of a replica's four permits for 25 ms in each second, so 160 tenants occupied all.

**Fix.** A switch that has answered no command for 250 ms since one stalled is silent. All silent switches together get the time of one permit, in equal shares, and their other large commands are retried. Any answer ends that.

| | Before | After |
|---|---|---|
| Another tenant's slowest snapshot | 1.57 s | 0.10 s |
| The 300 calls end, after the fault | 1.2 s | 1.3 s |

One run each, on a busy host.

**Tests.** `SilentSwitchesTest`, with a fake clock. It covers the pacing, and only the run above covers its use by the relay.

**Still open.** The first command for each silent switch still takes a permit, so over 160 switches that fall silent at once delay others by over a second, once. Avoiding that needs more permits, and so more bytes under way. The last test of that suite is the expected failure.
