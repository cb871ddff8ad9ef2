# K17: a slow endpoint gave its clients timeouts (partly fixed)

**Found by** the project's own measurements.

**Symptom.** Of a Python batch of 2,000 forwards to an endpoint that serves 200 a second, 1,708 timed out.

**Cause.** A batch kept 256 capsules pending. The channel's window counts a datagram only until the switch has it.

**Fix.** A batch starts with 32, doubles that in each round trip, and shrinks it while the replies of endpoints show a queue of
over a quarter of the timeout.

**Still open.** `Submit` gives no such backpressure, and nothing was built for it. The switch chooses the endpoint, so a channel could only refuse every
capsule for that switch or allocation, including cache hits and packets for healthy backends. A caller can set `max_pending`.

**Test.** `test_slow_endpoint_slows_its_client_down` in `tests/faults/test_overload.py`. The batch fails without the fix, and the
case with `submit` is an expected failure.

**Cost.** A batch takes three round trips to reach its full rate.
