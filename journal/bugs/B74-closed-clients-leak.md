# B74: closed clients kept their connections

**Found by.** The independent tester of the proxies.

**Symptom.** Clients that closed during a request which memcached never answers were counted for ever, until new
ones were refused.

**Cause.** A session looked at its client's socket only between batches.

**Fix.** A closed client may still receive, so it cannot simply be dropped. After 0.25 s the front end passes the
end of the stream on to the origin, which answers what it can and closes. On a shared connection every request is
answered, or [times out](B79-stall-after-partition.md).

**Test.** `test_releases_a_client_that_closes_during_an_unanswered_request` in
`tests/faults/test_memcached_connections.py` fails on f9d3b18. The reproduction script and its control exit with 0.

**Cost.** None.
