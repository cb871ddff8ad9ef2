# B751, B762, B772: an endpoint's lane outlived its address and its token

**Found** by two testers. After a floating IP had moved, clients on lanes reached the former host for good, even with its token revoked, and a cache stayed down (B751, B762).
A user without a token who had once held the port kept the forwards (B762). Without the agent, a restarted endpoint got no forward for 2 s (B772).

**Cause.** The offer proved the address once. Nothing checked the token, and an address with a lane got no offer. The test of floating addresses ran on UDP only.

**Fix.** An offer is useless without the token. The lane holds a lease, which it renews by signing UDP challenges. Another holder's answer closes it, and the token's end stops its forwards.
See [lane-identity.md](../lane-identity.md). A claim that arrives late no longer replaces a lane with a later proof.

**Tests.** In `tests/faults/lanes/test_lane_identity.py`, the tests of a standby, a silent address, an ended token and a restarted endpoint fail without the fix.
`test_origin_that_gets_a_floating_address_back_is_fenced` now also runs on lanes. `AddressLeaseTest` covers loss, floods, outages and rotations.

**Cost.** One datagram and one frame every 2 s for each lane in use, and one datagram for each `Accept`. After 10 s without a forward, the next ones use UDP for a round trip or 10 ms.
If the address moves to a process that is already running, the former holder gets forwards until the next challenge, and never for more than 10 s.
