# B457: a starved switch's first report came too late

**Found by** `test_starved_switch_whose_fleet_file_has_outdated_allocator_addresses`, which failed on loaded machines: the monitor's first report came
0.7 to 1.2 s late, and the running switch was declared down.

**Cause.** With 1/800 of a core, each millisecond of CPU time costs 0.8 s of waiting. The monitor is forked, and runs its reporting code for the first time
when it is already starved. `schedstat` showed 510 to 550 us for that check against 260 us for later ones, and `perf` showed 26 page faults: lazy binding, and the
first use of Abseil, protobuf and libsodium. On a loaded host a fault can take much longer.

**Fix.** At its start, the monitor reads the state once and sends one report to its own socket. `mlockall` was rejected: it needs a limit that
an unprivileged switch lacks, and does not bind symbols.

**Test.** `test_first_starvation_report_takes_no_page_faults`.
