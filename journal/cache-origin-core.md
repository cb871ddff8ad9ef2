# The origin as a state machine, with concurrent store calls

## Problem

An origin made one store call at a time, on the thread of its sockets. A store of 2 ms gave 435 misses/s to 32 clients, where 32 direct connections get 15,700.
The protocol relied on that: nothing could happen between a store call's start and its end. It could be tested only with real sockets and clocks.

The serial origin's last commit is the parent of the one that added this file.

## Design

`OriginCore` has no socket, clock or store. It gets them from `OriginIo`, as the takeover does from `TakeoverIo`, and a client's operation is `CacheSteps`.
A store call either returns at once (`CacheOrigin`, and stores that never block) or later (`CacheServer`'s threads, and the simulation).

| The store's interface | Verdict |
|---|---|
| Callbacks | Each user needs threads or an asynchronous driver, and a second interface remains for the released stores |
| One thread-safe store | `Read` returns a view, and `GetTtl` belongs to the last `Read`, so every store would need thread-local state |
| A list of stores, each with a thread | Chosen. A store is a connection, and the released interface stays the only one |

The stores of plain `Serve` share one thread, because programs may share a connection between caches. The threads take their calls from the queue themselves:
handing over one call at a time would have limited a fast serial store to one call for each pair of thread switches.

### Which misses may share a read

A miss that arrives after a read has begun may have started after a write that the read did not see. The origin knows its own writes, but not `Invalidate`, which goes only to the switch.
The switch already has the proof: an invalidation replaces the row's lease. So a later miss shares the result exactly if it could have been a hit on that read's fill: it has the same lease,
and its time is before the fill's expiry. All other misses share the next read, which starts after they have arrived. A herd on an admitted key costs one read, and on any other two.

### What concurrency broke

| Hidden assumption | Now |
|---|---|
| No write is in the store when an origin resigns and clears its registrations | It resigns after its last write. `Close` ends the lease at once, which makes those writes invalidate again |
| None is in the store when it restores the control table of a new epoch | The table then says that registrations are missing |
| No read spans a write, or the fence of earlier origins | Such a read does not fill |
| A replaced origin's stores are idle when `Serve` returns | `Serve` waits for them |

## The simulation

`cache_simulation_test` runs the production pipeline, origin, takeover and client steps in virtual time. It has loss, delay, repeated attempts, bypasses to old origins, new epochs, silent switches,
paused, killed and replaced origins, and store calls that stall, fail and take effect later. Values are distinct, so Gibbons and Korach's test decides linearizability exactly. It has no resizes and no recoveries.
1,000 seeds pass, in 30 s.

Nine safeguards were removed one at a time. The first version found four. Its clients timed out before a write could outlast a lease, so none saw the acknowledgement.
With long write timeouts and more stalls it finds seven, each within 54 seeds. It misses the two in the third row above, which need a late write of an earlier origin within one read.

## Results

Misses for each second, as a share of 32 direct connections (`cache-store-concurrency-study`, `bench/client/compare_python_cache.py`). Three runs each, built with `-O1`,
on eight cores of a virtual machine with a load of 130, at real-time priority. Without that priority the first row was 59 to 74%.

| Store of 2 ms | 32 clients | 64 clients |
|---|---|---|
| C++, sleeping | 79 to 87% | 98% |
| Python, sleeping | 72 to 80% | 79 to 95% |
| Python, PostgreSQL with `pg_sleep` | 70 to 79% | 79 to 91% |

The target was 90%. With as many clients as connections it is missed: a connection idles while its client's answer and next request pass five thread wake-ups, about 300 us here.

Python was at 48 to 51% (57 to 63% with PostgreSQL) until each thread kept its interpreter state. pybind11 had created one for each call, which maps and unmaps memory.

The services' share of the instruction benchmark, whose caches mostly miss, rose from about 450 to 617 for each capsule. Inlining the path of a single miss, and checking for maintenance
only at every 64th read as before, brought it to 484. The capsules of a hit are unchanged.

## Values over 1,024 bytes

They travel in parts of 1 KiB, each an idempotent capsule, and the origin holds the value meanwhile. A write is still one capsule, which names its upload, so the protocol above is unchanged.
A TCP connection to the origin would be faster for 1 MiB, but needs a second port, its own authentication, and a route that a client behind a switch may not have.
