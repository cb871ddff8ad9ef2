# B1237: a few clients past the connection limit caused a reconnect storm

**Found by** a tester, who gave one tenant more than 1,024 clients with an open allocation.

**Cause.** A replica accepts every new connection, and closes the tenant's least recently used one. That client's watch returned at once and closed the next.

| Option | Verdict |
|---|---|
| Refuse the new connection if all others are in use | That client could never read its record, so it would get no loss notice. A tenant's own clients could also lock out its command line |
| **A watch waits 4 to 8 s after the server has closed its connection for a limit** | Chosen. Calls still connect at once, so a client without any watch hears of a loss through its probes and a read |

**Fix.** The channel remembers the server's GOAWAY. Its reason, which names the limit, is the error of the calls that it ends. The allocator logs it once a second.

| Clients, with the fleet on four cores | New connections/s: before, after | Last `lost` in s: before, after |
|---|---|---|
| 1,028 | 486, 6 | 1.7, 1.6 |
| 1,200 | 750 to 900, 126 | 4.0 to 5.0, 1.9 |

The later figures are of one run each.

**Test.** `WatcherTest.DelaysAWatchWhoseConnectionWasClosedForALimit`.

**What remains.** Each client over the limit still costs each replica a handshake about every 5 s, and as many clients have no watch on it. With 2,000 clients the tester measured 524 connections/s, saturated cores, and `lost` after up to 6.5 s.
A library of release 0.3.0 returns at once.
This remainder has no expected-failure test: the late notices need saturated cores, and the watch's retry timer runs only on the real clock.
