# B115: `capsule bench` crashed as the traffic started

**Found by** a workload run with 48 switches and 700 tenants that have sockets of their own: 2 of 18 runs crashed, with a
null channel in `Channel::GetPendingCount`, or in `ReplayCache::UnhashEntry`.

## Cause

A worker's round collects its readable endpoints and then serves them. In the one round that ends the warm-up, it called
`UpdateRate` in between. That adopts the newest tenant set, which releases the peers that are leaving or moving to another
worker. The worker then served the endpoints that it had just released:

- Two workers used one endpoint at once, which fits the crash in its replay cache.
- Serving a cache origin put its channel back on the worker's active list. `StopTenant` later closed it, which fits the null channel.

The library was not at fault: an endpoint is polled by one thread at a time.

## Fix

The warm-up ends after the round's endpoints are served. The other calls of `UpdateRate` in a round already lay between
that and the collection of due channels. It costs nothing.

## Test

`WorkerTest.DoesNotReadAnEndpointThatItReleasedAtTheEndOfTheWarmup` forces the interleaving. Without the fix it fails: the
worker reads the socket after it has announced the release. The workload that showed the crash needs 32 idle cores, and was
not repeated.
