# B202: a flow of one-way packets lost its known pin

**Found by** the independent tester of the clients.

**Symptom.** In a pause of the switch, 93 of 200 active flows reached another backend.

**Cause.** Only replies and bypasses renewed the process's record of a pin.

**Fix.** A one-way packet renews it too. A pin that is forgotten all the same now makes the packet
[wait](K11-bypass-moves-pinned-flows.md).

**Test.** `LoadBalancerTest.OneWayPacketsKeepAKnownPinAlive`.

**Cost.** Up to two lookups of one cache line for each one-way packet.
