# K17: a slow endpoint gave its clients timeouts (partly fixed)

**Found by** the project's own measurements.

**Symptom.** Of a Python batch of 2,000 forwards to an endpoint that serves 200 a second, 1,708 timed out.

**Cause.** A batch kept 256 capsules pending. The channel's window counts a datagram only until the switch has it.

**Fix.** A batch starts with 32, doubles that in each round trip, and shrinks it while the replies of endpoints show a queue of
over a quarter of the timeout.

`Submit` has a window for each allocation and endpoint (`EndpointWindow`), for programs that always forward to that endpoint. It starts at 64.
Each reply sets it to what the endpoint serves in about a third of the timeout, or in three quarters if the endpoint defers its replies.
Replies that follow their timeout count too, and an endpoint that answers nothing has no limit.

A batch that waited for a ring's backlog resumed only at the next reply. With the window, 3,000 forwards to an endpoint that answers all of
them after 1 s took 16 s for that reason. The channel now checks the ring every millisecond, and they take about 5 s.

**Failed attempt.** The first window took the forwards in flight at a send for those served in its round trip. Forwards by ring overtake
those by UDP, so it overshot, and 52 and 72 of 2,000 timed out. It now counts the replies.

**Still open.** A program that may also reply, or that chooses its endpoint, gets no such backpressure. The switch decides, so a channel could only delay
all of its capsules, including cache hits and packets for healthy backends. Nothing was built for that. An endpoint that serves under 64
forwards in a timeout, or slows down abruptly, still lets one window time out.

**Test.** `test_slow_endpoint_slows_its_client_down` in `tests/faults/test_overload.py`, which fails without the fix.
`test_concurrent_or_dead_endpoint_does_not_limit_its_client` and `EndpointWindowTest` guard the throughput.
`test_slow_endpoint_slows_down_a_program_that_may_also_reply` in `tests/faults/test_service_known_issues.py` is an expected failure.

**Cost.** A batch takes three round trips to reach its full rate, and a burst of such forwards takes one for each factor of 2 to 8 above 64.
Those beyond the first 64 for a dead endpoint complete one timeout later. Each takes a slot extension and a hash lookup, and every `Submit` reads its program's last exits.
