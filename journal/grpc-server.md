# The gRPC server: nghttp2 or grpc++

## Problem

The control API's server is about 900 lines of our own on nghttp2. It was only
[measured together](change-latency.md#grpc) with a new client and a cheaper switch thread, so nothing showed that it
was worth keeping in place of the library.

## Method

`grpc_server_bench` runs one trivial service over TLS, alone in a process, under the same clients:

| Server | |
|---|---|
| `rpc` | `src/common/rpc`, with the allocator's limits |
| `grpc++` | Version 1.51 with the generic callback API. It hands each call to an event loop, as the allocator's handlers need. It has every one of those limits that it has a setting for: a resource quota of 256 MiB, 4,096 streams and 15 MiB for a request |
| `inline` | The same, answering on the library's threads: a lower bound for its cost |

One client applies a load for 1.5 s. Another, the probe, makes a small call every 5 ms. The ranges cover three runs on six
cores of a **busy** machine (load average 80 to 250), where even an idle server has a p99 of 3 to 6 ms. Trust the CPU time
and the memory, and only large differences in latency.

| Load | Figure | `rpc` | `grpc++` | `inline` |
|---|---|---|---|---|
| None | CPU for each call, us | 137-217 | 690-1,138 | 621-844 |
| | Probe p50, ms | 0.24-0.40 | 0.67-0.81 | 0.56-0.66 |
| 128 small calls in flight | Calls each second | 13,700-15,100 | 7,400-10,700 | 9,900-12,400 |
| | CPU for each call, us | 29-36 | 88-149 | 85-138 |
| | Probe p50, ms | 0.30-0.32 | 10-11 | 8-9 |
| 1,500 idle connections | Peak MiB | 72-73 | 145-146 | 139-142 |
| 16,384 unread responses of 128 KiB | Peak MiB | 73 | 1,857-2,113 | 2,340-2,397 |
| | Probe p99, ms | 52-72 | 1,561-2,086 | 180-188 |
| 64 requests of 8 MiB in flight | Peak MiB | 10 | 352-458 | 338-343 |
| | Failed probes, of about 200 | 0 | 33-89 | 58-103 |

## Choice

`rpc` stays, and the library's server remains in `bench/grpc_server`. It needs a third to a fifth of the CPU time, but
isolation decides:

- The library's quota did not bound the responses that a client does not read. The allocator's own call slots would
  prevent part of that load, so this row overstates what a tenant could do to a whole allocator.
- Under large requests, calls of the *other* client failed. The quota belongs to the server, and the library does not
  know whose connection to sacrifice. `rpc` refuses a request by the size in its prefix, and so served almost none of them.
- `rpc` reads each connection in turn, so the probe does not wait behind the 128 calls.

An idle connection costs about 60 KiB against 90; the rest of that row's difference is that `rpc` keeps only 1,024 for each
client. The call rate says little: the client is one thread, and `rpc` used half a core. Later versions of
grpc++ and its completion-queue API were not measured.
