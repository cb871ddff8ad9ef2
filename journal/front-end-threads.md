# The front end for 60,000 watching clients

**Problem.** One thread of each replica ran TLS, every watch and every change. A client watched on one replica, which sent a heartbeat every
250 ms so that the client could leave a dead one in time for a loss notice, and it called for the list of allocators every 2 s. That cost 133 us
a second for each client: eight cores at the target, on three threads. When a replica died, a third of the clients needed a handshake before any
notice could reach them. Commit 42b72117 is the last with that design.

## Roofline, for one replica

| Work | Floor for one | At the target |
|---|---|---|
| Heartbeat | One TCP segment on a cold connection, with its acknowledgement: an estimated 15 us on loopback, where the sender also runs the receiver's stack | 30,000 a second: 0.45 cores |
| Handshake | Two X25519 operations and a P-256 signature: 85 us by `openssl speed` | 60,000 after a restart: 5 core-seconds |
| Update | The same segment as a heartbeat | 2,000 changes, two revisions, two clients: 0.12 cores |

## Who tells a client of a loss while its replica is dead

| Option | Messages a second for a client | Verdict |
|---|---|---|
| One watch, and a fast failover | 4, and a call | 20,000 handshakes within 0.5 s need 30 cores |
| An authenticated datagram | 0, and keepalives behind a NAT | A second protocol, and a new port in every firewall |
| Watches on a majority | 1 | Must choose and replace replicas. After a failure each still holds every client, so it saves no capacity |
| **A watch on every replica** | 1.5 | Chosen. Only the first was built before, and the other two are estimates |

No notice now depends on detecting a failure, so heartbeats are 2 s apart, and a stream stays open while its replica is behind. The new leader
already has every client's connection. The client lost its code for choosing among dials.

A heartbeat carries the list of allocators and the fleet's time, but only confirms the last call's answer. A client that was paused reads old
heartbeats, and would otherwise make request IDs that are too old. Two faults had to be handled: a lagging stream could bring a deleted allocation
back, and a second copy of a revision could undo a switch's redirect.

## Threads

Four threads own the connections. The limits of a client cover all of them through one table with a mutex. Moving each connection to the thread
of its tenant would need no lock, but a connection can carry several credentials. The table of watches also has one mutex, instead of a copy for each
thread, so no message can overtake another. A stream asks the main thread only when it opens, or when its tenant's group has changed or the tenant
cache has no lease. The handlers of other calls stay on the main thread, which costs each two thread switches.

## Results

`bench/watchers`, 6,000 emulated clients, three replicas and 16 switches, at -O1. Each is one run on eight cores of a machine whose load average
was over 100, so CPU times are pessimistic and latencies say little.

| | Before | After | 60,000 clients, extrapolated |
|---|---|---|---|
| Idle clients, cores of all replicas | 0.80 | 0.33 | 1.1 for each replica |
| Of which on the main threads | 0.80 | 0 | 0 |
| Connecting, with the first list, for the server | Over 3.2 ms with P-384; 1.2 ms with X25519 | 0.8 ms | 12 s on four cores |
| Memory of a connection | 53 KiB | 42 KiB | 2.4 GiB for each replica |
| Memory of all replicas for a client | 53 KiB | **126 KiB** | |

- **The key exchange.** Profiling showed 70% of a handshake in generic curve arithmetic. The host's OpenSSL lists P-384 first, as
  [the bus](message-bus.md) had found. The client now offers X25519 first, and still accepts the others.
- **The chain.** The server verified its own certificate and sent the CA's in each handshake. The step from 1.2 to 0.8 ms includes ending that.
- **The read buffer** shrank from 16 KiB to 1.5 KiB. Longer input continues on the stack.
- The profile of a heartbeat is flat, and half of it is the kernel's. It takes 36 us, against the floor of 15.
- With 300 tenants and 600 real clients, a rack and the leader lost power together. The leader declared the loss after 1.43 s, and the last
  client had it after 1.44 s. With 1,400 clients and a failover of 0.72 s, the notices came after 2.03 to 2.07 s: the declaration waited for 1.2 s after the election.

**Wrong guess.** The first load generator opened connections at a fixed rate from one thread, fell behind at 3.5 ms a handshake, and then timed out forever.

## Arenas

With these threads and the warm followers, the test of long records peaked at 259 MiB, above its limit of 256. Records are allocated on one thread and
freed on another, and jemalloc keeps the freed pages in each thread's own arena. The same test on a release build, two runs each:

| jemalloc's options | Peak, MiB |
|---|---|
| An arena for each thread, as by default | 240, 243 |
| The same, returning freed pages after 1 s | 214, 216 |
| **One arena** | 182, 182 |
| Both | 173, 184 |

Each thread's cache still serves small objects without a lock. With one arena, that release build completed about 4,000 of 10,000 resizes/s on the
busy machine, with its main thread at 0.24 cores and its ledger thread at 0.31. There was no paired run with the default.

## Overload

A limit on the changes in progress was the first idea. It refuses a batch that one program submits at once, it refuses during a failover, and
calls that wait for a dead switch, or one tenant's, fill it. So `LoadShedder` counts only the last second and eight changes of each tenant, and refuses
only after 250 ms. A refusal that the library retried would keep the backlog alive, so it is final. A retry is never refused, because an earlier copy may run.

At 10,000 resizes/s for 4 s, the excess was refused, no call failed, and the backlog ended within 1 s after it. That busy machine completed
only 1,000 to 3,200 a second meanwhile, with the leader's main and ledger threads each at about a quarter of a core. It also refused about 400 calls at 2,000/s, during a stall of 0.7 s.

TSan reports nothing in `watch_stream_test`. In a whole allocator under load and a failover it reports only the release of `absl::Status`, whose reference
count is in an uninstrumented library.

## Not done

Nothing ran with over 6,000 clients, and the limit on open files was 20,000. 5,000 completed changes a second are not shown. Session
resumption would save the client's work on certificates, but needs ticket keys that survive a restart. The simulator does not run `WatchTable` or `LoadShedder`, although
neither does I/O.
