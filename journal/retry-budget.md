# One budget for retries

A control call is retried by the client, by the replica that routes it to the leader, by the relay of memory
commands and by the store client. Each retried on its own timer for each call, so a stall multiplied the load
by the number of waiting calls. From the constants, 4,000 waiting calls caused 40,000 attempts a second from
one client, and 57,000 from one replica to a leader that answers `UNAVAILABLE`.

| Option | Verdict |
|---|---|
| Longer backoff | Still proportional to the backlog, and it lengthens every failover |
| A number of attempts that travels with the call | The same, and a call that has used it up fails before its timeout |
| gRPC's retry throttling, in which successes earn retries | With no successes it stops retrying, so nothing notices the recovery |
| A token bucket for all calls, plus retries earned by answers | Chosen |

The client, the router (for each cell) and the relay each use the same `RetryBudget`: 100 retries a second,
whatever the backlog. All of them stop at the call's one deadline. The first attempt at each replica, and at
each new leader, is free, so a crash delays nothing. While calls are waiting for the budget, each answer earns
four more retries, which clears a backlog of 10,000 in six rounds (`tests/requests`). Answers earn nothing at
other times, since an hour of health would otherwise pay for a storm.
