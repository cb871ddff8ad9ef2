# B714, B861: a slow link ended, and one that had stalled behind a proxy did not

**Found by** a review and two testers. At a round trip of 170 ms a link reconnected whenever its traffic paused (B714, which the audit's L6 traced to a tuned constant).
Behind a transparent proxy, all calls timed out while TCP was dropped (B861).

**Cause.** The only evidence was whether the next hop's kernel acknowledged within 150 ms. The last commit with that detector is 5569e67e.

| Evidence | Verdict |
|---|---|
| No echo within a multiple of the round trip | Busy hosts stall for 300 ms, and a broken link must be left within about that time. No threshold separates them |
| The switch answers three probes by UDP, one after the other, while the link delivers nothing | Chosen. It takes round trips and not milliseconds. If UDP is silent too, no fallback would do better, so the link waits |

A probe is a request for a tunnel that lists no lane, which the switch already refused. The agent sends none before a greeting.

The agent's watchdog had the same fault: after 60 ms every lane of a host moved, also if the hypervisor had stopped the tenants too. It now expires after 200 ms, and the tenant then
watches a count of the agent for 120 ms of its own time.

**Tests.** `LinkMonitorTest`, and in `test_link_paths.py` the long round trip, the proxy, the stopped switch and the stalled host.

**Cost.** A stopped agent delays capsules by about 0.3 s instead of 60 ms. An idle link also carries the echoes. If the agent's host may send no UDP, a dropped link ends only after 2 s. A relay has one more descriptor.
