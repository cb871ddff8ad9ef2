# K16, K17, K21, K25, K26, K27: overload and latency

These were **found by** the project's own measurements. Each got an attempt to reproduce it on one machine. The later work on
K17 is in [two](K17-slow-endpoint.md) [files](K17-overload-collapse.md), and that on K25 in [another](K25-floods.md).
The tests are in `tests/faults/test_overload.py` and `test_bystander_latency.py`.

| ID | Attempt | Result | Test |
|---|---|---|---|
| K16 | 10,000 records of 6 KB, then two elections | An allocator's peak was 473 to 510 MiB. The reported 978 MiB was not reached | Expected failure, above 256 MiB |
| K17 | A batch of 2,000 forwards to an endpoint that serves 200 a second | About 1,740 timed out | Expected failure |
| K17 | Merged UDP at 3 million capsules a second | [Reproduced later](K17-overload-collapse.md), on four cores | Expected failure |
| K21 | A switch and the allocators on one core, with resizes back to back | The bystander's p99 rose by a median of 1.4 to 1.6 ms in three runs, and by -0.2 ms in a control without resizes. At under 40 changes a second the busy machine's noise hid any effect | Expected failure |
| K25 | A flood from 128 sockets, on two cores | A neighbor lost up to 28 of 500 one-way capsules, and none with one flooding socket | Expected failure |
| K25 | `fanout` over UDP on two cores | Passed 4 of 4 runs on 0.2.0. The overflow of an outbox was not tried | None |
| K26 | 100,000 capsules at 4% packet loss, with a timeout of 5 s | Each was answered and executed once. The original counts [followed a power loss of every node](../history-checker.md) | Passing test |
| K27 | One error in 864 million reads | Not tried: no test of seconds can show that rate. [soak.md](../soak.md) has the likely cause and its fix | None |
