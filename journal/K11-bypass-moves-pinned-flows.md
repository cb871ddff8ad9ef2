# K11: pinned flows moved while the switch was silent (partly fixed)

**Found by.** Known from [the design of the bypass](switch-bypass.md), and reproduced by an independent tester.

**Symptom.** During a 0.5 s pause of the switch, flows that were pinned under earlier weights reached another
backend.

**Cause.** Only the switch knew the pins.

**Fix.** A process records the pin of every reply that it parses, and a bypass follows it while the epoch and the
backend last. `ParseReply` is static, so the table is global, and a completion now carries a hash of its allocation
in what was padding.

**Still open.** A flow whose pin the sending process has not seen, because another process sent it or it expects no
replies, follows its hash. Only the silent switch has that pin, so the client could only wait. That would break the
promise to bypass within 200 ms for every new flow, which it cannot tell from such a flow.

**Test.** `test_pinned_flows_keep_their_backend` in `tests/faults/test_balancer_bypass.py` fails on f9d3b18. Its
second case is the expected failure for what is open. The reproduction script and its control exit with 0. `capsule
bench` now accepts a backend of any earlier pool for a bypassed packet, as it does for a pinned one.

**Cost.** One memory access for each reply, and up to 8 MiB in a process. The speed was not measured.
