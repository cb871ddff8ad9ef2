# B890: the former holder of an address got forwards until the next challenge

**Found by** the author of the address leases, as their known rest. A floating IP moved to a standby that was already running, and the former holder answered for 2 to 10 s more.

**Cause.** A lane did not travel to the endpoint's address. Only the challenges did, so the switch learned of a move by sampling.

| Option | Why not, or why |
|---|---|
| More challenges | They shorten the time and never end it, and cost the packets that links exist to save |
| Each endpoint watches its host's addresses | In a cloud only the network knows of the move, and both hosts keep their configuration |
| UDP while a standby has accepted the allocation | Every service with a standby would lose its lanes |
| **The link itself comes from the endpoint's IP** | Chosen. Forwards then take the path of a datagram to that IP, however it moves |

**Fix.** The gateway takes an endpoint's lane only from the endpoint's IP, and a relay binds its link or tunnel to that. A container with an IP of its own relays its lanes itself.
The new holder's reset detaches the lane, which is then challenged every 50 ms. A local lane has no network to follow, so the switch watches its own routes and neighbors, and suspends the lease on a change.

**Tests.** The seven cases of a running standby in `test_lane_identity.py` got an answer from the former holder without the fix.

**Cost.** One more link to each switch for each further IP of a host that has endpoints. The forwards on their way during a move time out.
An endpoint whose relay cannot send from its IP, as behind a NAT that translates only inbound traffic, uses UDP. The lease remains for what neither the route nor the IP shows, such as a changed port mapping.
