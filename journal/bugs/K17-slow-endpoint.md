# K17: a slow endpoint gave its clients timeouts

**Found by** the project's own measurements.

**Symptom.** Of a Python batch of 2,000 forwards to an endpoint that serves 200 a second, 1,708 timed out.

**Cause.** A batch kept 256 capsules pending. The channel's window counts a datagram only until the switch has it.

**Fix.** A batch starts with 32, doubles that in each round trip, and shrinks it while the replies of endpoints show a queue of
over a quarter of the timeout.

**Attempt for `Submit`, undone.** A window for each allocation and endpoint, for programs that always forward there, followed the round trips of
its replies. The test then had no timeout, against 1,811 of 2,000. A first version overshot, because forwards by ring overtake those by UDP.
The window broke working programs: see [B272 to B274](B272-B273-B274-endpoint-window.md).

**Still open.** `Submit` gets no backpressure from an endpoint. A client cannot tell a queue from an endpoint that defers its replies, so a fix
needs the endpoint to report its queue.

**Test.** `test_slow_endpoint_slows_its_client_down` in `tests/faults/test_overload.py` fails without the fix for a batch, and is an expected failure for
`Submit`. So is `test_slow_endpoint_slows_down_a_program_that_may_also_reply` in `tests/faults/test_service_known_issues.py`.

**Cost.** A batch takes three round trips to reach its full rate.

**Later.** [Credits](../credits.md) fixed the remaining cases.
