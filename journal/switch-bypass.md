# Carrying on without the switch

After a switch crash its tenants got no answer for 2.1 s, although backends and origins were up. The
target is 250 ms. That needs a path to the endpoints, and an early decision to take it.

Only the cache still does this. The balancer's bypass [was deleted](bugs/U1-switch-decides-flows.md).

## The path

The channel sends the endpoint the forward that the switch would have sent. Cache and balancer share
this, and their servers need no second protocol. An endpoint delivers a forward at most once by its
stream, number and execution time, and asks the stream's source for its clock. The first plan exempted
bypasses from that filter, which would have allowed duplicates exactly during failures. Instead the
channel is a stream of its own and answers the clock query. That costs one more round trip at the first
bypass to each endpoint.

## The decision

| Signal | Verdict |
|---|---|
| The loss notice | Too late for a silent switch, which is declared dead after about a second |
| The `unreachable` notice | 800 ms |
| A capsule without a reply | Right for a cache read, which may run twice. A dead backend looks the same, and bypassing a healthy switch would move pinned flows |
| One probe that is sent five times in 100 ms and never answered | Chosen for the balancer. Probes now run every 100 ms instead of 200, so silence is known within 200 ms |

A balancer's packet that has been sent to the switch is not sent again to a backend, because it may have been
delivered. Those packets time out or are reported lost.

## Result

`capsule bench` with 16 balancers on 4 switches, 80,000 packets/s, pool changes and resizes. Two runs, on an
overloaded machine. No answer was wrong.

| Fault | `service_gap_max_ms` |
|---|---|
| Kill a switch | 118, 172 |
| Pause a switch for 0.4 s | 136, 119 |
| Pause a switch for 3 s, until it is declared dead | 145, 133 |
