# The C API and the Go package

**Problem.** The library exported no C symbol, so only C++ and Python tenants could use it.

## A library of its own
`libcapsule.so` changes its name with each release, because public C++ structures change. Adding C symbols to it would
have made each C program need a rebuild too. `libcapsule-c.so.1` links the same static libraries and exports only `capsule_*`.
Specs are built by calls, so that a new field needs no new layout. A test pins the seven structures that remain.

## Operations instead of blocking calls
| Option for Go | Why not |
|---|---|
| Blocking C calls on a pool of channels, as database drivers do | Each concurrent call holds a thread, nothing is batched, and a context cannot end a call |
| A mutex around one channel, and Go's poller for the descriptor | A channel's calls would move between threads, which a poller for each thread must avoid |
| Each service's protocol again in Go | A cache read has several steps. They would be written twice |
| **One thread for each channel, with a mailbox** | Chosen |

So the C API has one asynchronous shape: submit with a tag, poll for one completion. `OperationTable` runs a cache read's steps.
Goroutines that arrive while the thread is busy form its next batch, and only a sleeping thread costs an eventfd write.
The price is two wake-ups for a lone call. On a machine with a load average of 170, one goroutine made a call in 126 us,
and 64 made one every 4.6 us. With 1,024 the default rate limit of 300,000/s answered `throttled`.

A context cannot cancel a read that clears: its result would be lost with the goroutine that waits for it.

## Host names
`getaddrinfo` reads `10.0.1` as 10.0.0.1 and `010.0.0.1` as 8.0.0.1, so a mistyped address would have reached another host.
Such text is refused before the lookup. Names are resolved once. Following them would need a resolver thread in each client, and
would change a balancer's pool or a cache's origin without the protocols that make that safe.
