# B768: a lane served a link from outside the allowed networks

**Found** by a tester of tenants on other hosts. A host changed to an address outside its tenant's networks, and the switch answered all 294 calls of the next 15 s.

**Cause.** The pipeline checked the address of the ticket, and nothing looked at the source of a link or a tunnel.

**Fix.** The gateway refuses a channel's request from such a source. It also records the source with the lane, and the pipeline closes the lane at the first capsule
whose allocation does not allow it. That covers networks that are narrowed later.

**Tests.** `test_lane_ends_when_its_host_leaves_the_allowed_networks` fails without the fix. `PipelineLaneTest.ClosesALaneWhoseLinkComesFromOutsideTheAllowedNetworks` covers the narrowing.

**Cost.** One comparison for each relayed capsule. Containers with addresses of their own need their host's address in the allowed networks too, or their channels use UDP.
