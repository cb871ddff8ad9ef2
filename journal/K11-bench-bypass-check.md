# K11: `capsule bench` checked bypassed packets too loosely

**Found by.** A review of K11's fix.

**Cause.** That fix made the bench accept a backend of any earlier pool for every bypassed packet.

**Fix.** For a tracked key, the backend must be in a pool since the send, or a reply must have shown it as that flow's
pin. Other keys keep the loose rule.

**Test.** `BalancerDriverTest` fails without the fix.

**Cost.** One byte for each tracked key.
