# One version check

Release 0.2.1 ran beside 0.2.0, at about 35 sites in the source, and several of its fixes did not hold meanwhile (B227, B292, B358).
Release 0.3.0 refuses earlier allocators and libraries instead. Commit 4acd51a is the last that runs beside 0.2.0.

Earlier releases state no version, so each has to be recognized by what it lacks.

| Party | Options | Choice |
|---|---|---|
| Node | A new TLS protocol name or datagram key would also cut off the 0.2.1 switches that must be drained | The message bus adds a version to each message, and checks it on delivery |
| Allocator and store | Dropping messages does not stop an old allocator from campaigning through etcd | The store and each head get version 2, which old releases already refuse |
| Old library | A required header would break every plain gRPC client. A user agent alone is optional in gRPC | Refuse a caller with neither a user agent nor a TLS server name. The control API always asked for the latter |
| New library | A response header arrives after the change has run | A client's first change waits for `GetAllocators`, which has the version |

Raising the store's version cannot be undone, and would trap the contents of a 0.2.0 switch. So an allocator first probes the switches, and
waits until it has refused no node for 1 s. A 0.2.0 switch that was cut off for that second was missed, until [J10](bugs/J10-upgrade-traps-silent-switch.md).

## Tests

The upgrade tests build 0.2.1 from the repository's history, at -O0 and as a unity build, in about 7 minutes of CPU time. The first guess
was that the four name collisions of today's unity build were all. The generated code and the pipeline have more.

A scripted heartbeat stands for a switch of 0.2.0, which saves building that release too.

Two first versions of tests were wrong. One restarted two of three allocators and expected a cold start without the third. The other
created a cache before any switch had been upgraded.

Pausing a node holds only the slow steps of a move. etcd keeps every revision, so the fixtures' generator reads the store after each
transaction instead: 3 steps within a cell and 8 between cells. A backup has no such history. Eight allocations therefore move at once, and three
backups together hold each state of those steps. Failed moves and growths into another cell have no fixture.
