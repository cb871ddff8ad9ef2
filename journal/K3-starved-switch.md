# K3: An unprivileged switch on an overloaded core loses its state

**Found** by a benchmark; see overloaded-hosts.md. It stays open. `test_unprivileged_switch_on_an_overloaded_core` reproduced it:
the allocator declared the switch down.

The liveness thread gets less of a core than it needs, and a process that does not run cannot be told from a paused one.
These options were considered, and none was built:

| Option | Why not |
|---|---|
| The switch calls `setsid`, and so gets a scheduler group of its own | It fails for a shell's job, and otherwise detaches the switch from the signals of its terminal and process group |
| A longer timeout | A loss notice is due within 2 s, and the wait for a core has no bound |
| Count the kernel's TCP acknowledgements as life | A stopped or hung switch would never be replaced |
