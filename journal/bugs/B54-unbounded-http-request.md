# B54: one HTTP request added 2 GiB to an allocator

Found by the independent tester of the guards.

**Symptom.** A compressed or chunked body, or endless headers, needed no password.

**Cause.** httplib 0.11 applies its payload limit only to `Content-Length`, and has none for the request line or the
number of headers.

**Fix.** Asio now accepts the connections and moves the bytes, and httplib parses and routes from memory. A request has
at most 32 KiB, no body is read, and `Range`, which could multiply the response, is ignored.

**Test.** `MonitorLimitsTest.RefusesARequestAsSoonAsItExceedsTheLimit`, with `ReadsNoBodyAndRepeatsNoRange`. It failed
without the fix.

**First case.** `monitor_buffers_unbounded_request` and its control pass.

**Cost.** No range requests. Each response is copied once more.
