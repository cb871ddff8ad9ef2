# B417: a file size limit kills a switch

**Problem.** `RLIMIT_FSIZE` applies to a memfd. A tenant's eighth capsule made the switch size a link's memory, and SIGXFSZ ended it. The
library and the agent run the same code.

**Choice.** Ignoring the signal suffices for programs, but a library must not change its host's signal handling. So `CreateMemoryFile` checks
the limit first, and traffic stays on UDP. Every program also ignores the signal, so logs, snapshots, backups and the load file get
`EFBIG`. The audit log rotates at the limit. A limit of 0 leaves no room for the liveness record, and the switch refuses to start with an
error that names `ulimit -f`.

**Tests.** `test_switches_and_clients_use_udp_under_a_file_size_limit` (fails at 4acd51a), `MemoryFileDeathTest`.
