# U1: only the switch decides a flow's server

This also ends B243, B292, B385 and B388. 4acd51a is the last commit with the deleted mechanisms.

**Problem.** The switch, each UDP proxy and each sender all decided a flow's server. Senders and proxies predicted a silent switch from
known pins, a history of pools and scans. Each proxy overrode pins by its own health checks, and announced that with a mark. Every patch left a narrower
case. Besides, each process had its own `idle_timeout`, and a proxy without allocators ignored the answers to its renewals, so it kept using a removed server.

**Choice.**

- The balancer's bypass, known pins, pin history, scans, override marks and pool repair are gone. So are `Bypass::kIfLost`, `bypass_revision` and background capsules, which only they used.
- A failed server is a mark in the stored pool, and the switch treats it as removed. The pool also stores `idle_timeout`.
- A proxy's capsule offers an open flow's server. It never replaces a pin to a server of the pool, and the flow obeys the answer.
- The pool counts the removals of each index. A proxy that has missed "down, then up again" thus knows which flows it may no longer use or offer.
  Three hexadecimal digits for each index fit the 1,024 bytes of metadata. A version for each would not.

**Who may declare a server down.** One proxy's verdict must not move the flows of a proxy that reaches the server.

| Option | Verdict |
|---|---|
| Proxies register, and send heartbeats with their verdicts | Rejected from reading: a store write for each proxy and second, for ever, and no room in the metadata |
| Votes in the switch | Rejected from reading: existing tables have no spare word |
| A proxy stores a suspicion, and any other removes it | Chosen. It costs nothing while all is well, and 2 s in a failure. Only time with answering allocators counts |

A suspicion or a new idle timeout keeps the pool's version, so it costs no capsule and does not stop a proxy that misses it.

**Also rejected from reading.** Stopping every open flow of a proxy that has missed a pool: one `add` would end all its traffic. An answer returns the pin's
previous deadline instead. If that is the one that this proxy wrote, nobody has pinned the flow anew, and its index still means the same server.
Waiting for the scan that unpins a failed server's flows: it takes 32,640 capsules at the default size, or 6.5 s at 5,000 a second. A lookup does that step for its own row.

**Cost.** New flows and the library's packets wait for a silent switch. Leaving a dead server needs the allocators and the switch, and takes 2 s longer.
Idle flows of a server that was down lose their pins too.

**Tests,** in `tests/faults/balancer`. 55 of the 74 proxy cases passed unchanged. The other 19 needed a bypass, a load or one proxy's own verdict. These fail at 4acd51a:
`test_balancer_pins.py`, `test_proxy_without_allocators_stops_only_the_flows_of_a_removed_server` and `test_proxy_that_has_missed_a_failure_does_not_offer_the_failed_server`.
