# B867, B868, B869: a host's set-up silently cost lanes

**Found** by a tester. A switch that started before the socket directory existed never got its socket for containers (B867). An agent's exit removed the socket of its successor (B868).
An agent on one core started four relay threads (B869).

**Cause.** The switch and the agent each bound their path once, ignored what happened to it, and unlinked it by name. The agent counted the machine's cores.

**Fix.** Both use `PathListener`, which knows its file by the inode, checks it every second, and listens again. Each new error and each new socket is logged.
It waits for a second check, so that an operator can remove the socket and start a successor at once. The agent counts the cores of its affinity mask.

**Tests.** `PathListenerTest` and `test_agent_host_setup.py`. The test of B868 now pauses the old agent while the new one starts, because the old one would otherwise restore
its socket after 1 to 2 s. It requires the successor's own file right after the exit, where it used to allow any socket within 5 s.

**Cost.** One `lstat` a second. A successor that starts more than 1 s after the removal may find the socket restored, and then exits with an error.

**Second reader: the test of B868 is stricter than before.** Its former check would pass without the fix, because the successor now restores its socket within 2 s.
With a destructor that always unlinks, the new one failed 3 of 3 runs. The same commit raised the wait of B867's test from 5 to 60 s. `PathListenerTest` has that interval on a fake clock.
