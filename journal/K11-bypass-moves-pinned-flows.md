# K11: pinned flows moved while the switch was silent

**Found by.** Known from [the design of the bypass](switch-bypass.md), and reproduced by an independent tester.

**Symptom.** During a 0.5 s pause of the switch, flows that were pinned under earlier weights reached another
backend. A second UDP proxy did the same.

**Cause.** Only the switch knew the pins, and a bypass guessed.

**First fix.** A process remembered the pins in its replies. Flows of other processes, one-way flows and reused
indexes still followed their hash.

**Fix.** A bypass needs a certain backend. A process keeps, for each pool slot, the backends of every pool of the
epoch, or all backends if it has missed a version. A packet with several candidates and no known pin is held until the
switch answers or the epoch is lost. The proxy holds such a flow too.

That alone would end the bypass for most new flows, because a process usually opens a balancer after its pool was set. So
a background scan reads the pins that earlier pools have left, and afterwards only those flows can be uncertain.

**Rejected, from reading.** A history of pools in the metadata: 0.2.0 parses exactly three fields, and a pool that is
built one backend at a time leaves most slots uncertain for good. A snapshot instead of the scan: it pauses the allocation.

**Where promises conflict.** Keeping the pin wins over bypassing within 200 ms, and over the proxy's 100 ms, in two cases:
before the scan has ended, and for a flow with a pin of an earlier pool that this process cannot prove alive.

**Still open.** A process that reaches neither the switch nor an allocator misses a later pool, and bypasses by the earlier one.
Waiting there would end every bypass during an outage of the allocators. That has an expected-failure test. Two more cases are from reading: a known pin that a
shrink evicted and another process replaced, and an uncertain pin at a proxy whose lookups are throttled for 100 ms.

**Test.** In `tests/faults/test_balancer_bypass.py`, five cases fail with the first fix alone, as do both of
`test_second_proxy_agrees_while_the_switch_is_silent`. The earlier tests required an answer during one endless silence. They
now repeat silences, check every backend in each, and require that in the end no packet waits.

**Cost.** The waits above. One capsule for every 8 words in each process after `Open` and each pool change, within the
tenant's packet rate. 9 KiB for each open balancer. The speed was not measured.
