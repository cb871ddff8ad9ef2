# K11: `capsule bench` checked bypassed packets too loosely

**Found by.** A review of K11's fix.

**Cause.** That fix made the bench accept a backend of any earlier pool for every bypassed packet.

**Fix.** A tracked flow that is pinned must keep its backend in a bypass, unless the epoch is lost. Otherwise the backend must be in a pool
since the send, or be the flow's last shown pin of that epoch. After a bypass, that pin may also be restored as a new one. Other keys keep the loose rule.
A second review found that the first version let a pinned flow reach any current backend, and accepted superseded pins.

**Test.** `BalancerDriverTest`.

**Cost.** Four bytes for each tracked key.
