# Timing the Python package and the command line

## Method

`bench/client/time_interfaces.py` times each interface on small and large inputs against a four-switch
cluster on loopback, and prints medians. The 32-vCPU VM was shared with builds (load 17 to 18), so
single round trips are mostly wake-up time: `Channel.call` took 22 µs in one run and 117 µs in another.

## First results

| Interface | Small | Large |
|---|---|---|
| `Channel.call`; `call_many` of 200,000 | 81 µs | **2,800 ns each** |
| `HeavyHitters.add`; `add_many` | 98 µs | 781 ns each |
| `Cache.get`; `get_many` | 102 µs | 912 ns each |
| `Cache.put`; `put_many` of 1,000 | 342 µs | 2,394 ns each |
| `take_snapshot` of 16 and 1,310,720 words | 6 ms | 79 ms |
| `load_memory` | 7 ms | 129 ms |
| `capsule alloc snapshot` | 73 ms | 383 ms |
| `capsule alloc load` | 71 ms | 628 ms |
| `capsule alloc list --json` of 1 and 2,000 | 60 ms | 137 ms |

Nothing grew faster than its input. The worst gap was `call_many`: it sends smaller capsules than
`add_many` through the same loop, yet took 3.6 times as long. The difference is the `Reply` objects.

## Changes

Two interleaved runs of each build:

| Change | Before | After |
|---|---|---|
| Replies: allocate the tuple directly, cache the outcome and status strings, and hide tuples that cannot form a cycle from the garbage collector | 2,959 and 2,812 ns | 1,256 and 916 ns |
| `load_memory`: copy a buffer of 64-bit words at once instead of iterating over it | 104 and 121 ms | 72 and 68 ms |

The three parts of the first change were not measured separately. `submit` and `poll` showed no clear
change (1,776 and 1,604 ns, then 1,223 and 2,003 ns).

Left as it is: a command takes 22 ms before it does anything (`capsule --version`), and about 40 ms more
with one call, in which gRPC starts its threads and connects over TLS. A script that makes many calls
should use the package.

## Design notes

- Records are named tuples defined in Python, so they have types, equality and a `repr` with no stubs.
  The extension bypasses their `__new__`.
- `on_notice` runs on a Python thread that polls the C++ queue. A C++ thread that takes the GIL while the
  interpreter shuts down is terminated inside its own stack frames. A `CacheServer` with a Python store
  cannot avoid such a thread, so open servers and clients are closed by `atexit`.
