# B469: changes and loss notices waited for tens of seconds

**[Seen once](B469-collapse-at-1000-switches.md)** in `switches-1000.toml`, with notices 27 s late. That run was not repeated, so the cause below is a possible one. The saturated generator of that run is another.

**Reproduction.** The start of 1,000 switches on 16 cores of a busy machine showed the same state. For 80 s each leader heard 103 switches and
stepped down, etcd missed its heartbeats, and TLS handshakes timed out. Then it ended by itself.

**Cause, by reading.** A switch whose lease is 0.6 s old asked every grantor without a grant from the last 300 ms, every 120 ms. A grant counts
from its request. So once answers took over 300 ms, none was recent, and each switch sent 533 requests a second instead of 140. With their
grants, that is a million datagrams a second on one host, at about 30 us each. The answers therefore stayed slow, and the leader, whose grants would
have ended the requests, got no core.

Two more things made a slow leader slower. Its heartbeats shared a thread with 2,000 TLS handshakes and all reports. And the ledger's queue
had no bound, so the record of a failed switch waited behind every admitted change.

| Option | Outcome |
|---|---|
| A token bucket for requests | Bounds the rate, but a rate that a host can bear renews no lease of 64 grantors in time |
| No requests to all without a lease | The storm also holds with leases, at round trips from 0.3 to 1.2 s |
| A backoff for each grantor, which only a prompt grant ends | Chosen. Four grantors are still asked in each round, and one prompt answer makes all due |

Datagrams also got a thread of their own, and the leader admits no request while a full transaction waits.

**Test.** `LeaseBackoffTest.SlowGrantorsGetNoMoreRequestsThanFastOnes` fails without the backoff.
