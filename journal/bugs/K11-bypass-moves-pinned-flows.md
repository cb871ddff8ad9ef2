# K11: pinned flows moved while the switch was silent

**Found by.** Known from [the design of the bypass](../switch-bypass.md), and reproduced by an independent tester.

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

**A sender that also lacks the allocators.** It missed a later pool, and bypassed by the earlier one. Now each bypass waits for a
linearizable read of the record that began after the packet's submission, and goes ahead only if the record is unchanged. A later pool is then
concurrent with the packet. The proxy does the same for each new flow.

The bypass within 200 ms cannot hold there together with the pins. Take two runs in which a sender reaches only the backends. In one the pool
is unchanged. In the other, the first backend is drained and another process pins the flow to the second. The sender sees the same in both, and
each backend is wrong in one. So either the sender waits, or every pool change waits for all senders.

At first a waiting packet carried the plain program. `capsule bench` then saw faults when a new epoch's switch came before the confirmation and had no pool yet.
The packet now carries the program that falls back to its hash or restores its pin; `test_packet_that_waits_for_the_allocators_restores_its_pin` covers the latter.

A lease of the pool was rejected, from reading: every pool change would wait for it, changes by 0.2.0 clients would not, and idle processes
would have to renew it. The sender would still wait once its lease had ended.

**Test.** In `tests/faults/test_balancer_bypass.py`, five cases fail with the first fix alone, as do both of
`test_second_proxy_agrees_while_the_switch_is_silent`. The earlier tests required an answer during one endless silence. They
now repeat silences, check every backend in each, and require that in the end no packet waits.

`test_sender_that_reaches_no_allocator_does_not_follow_an_earlier_pool`, its counterpart for the proxy, and
`test_bypass_waits_for_the_allocators_and_then_continues` fail without the read.

**Cost.** The waits above. No bypass without a quorum of the allocators. A bypassed packet waits for one or two reads, of which a process makes up to
200 a second for each silent balancer. One capsule for every 8 words in each process after `Open` and each pool change, within the
tenant's packet rate. 9 KiB for each open balancer. The speed was not measured.
