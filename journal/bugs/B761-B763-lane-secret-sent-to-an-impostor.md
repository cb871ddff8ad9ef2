# B761, B763: a lane's secret went to an impostor

**Found** by a tester of tenants on other hosts. Another tenant bound the switch's abstract socket name on an endpoint's host, got its ticket, and read and answered 988 of 1,000 forwards (B761).
A local user bound a switch's TCP port during a restart, got a tenant's token, and forged 463 of 500 results (B763).

**Cause.** A ticket worked for anyone, from anywhere, and was sent before the peer had proved anything. A relayed lane did not check who had accepted it.

**Fix.** Both ends sign each request and grant with a key that no message contains, and the abstract name is used only in the switch's network namespace. See [lane-identity.md](../lane-identity.md).
The same change keeps a channel's ticket from being used by another tenant.

**Tests.** `test_holder_of_the_abstract_name_on_another_host_gets_no_connection` and `test_holder_of_the_switchs_tcp_port_gets_no_capsule` fail without the fix.
`GatewayTest.EveryRequestNeedsTheKeyOfItsLane`, `LanePortTest.ATicketIsUselessWithoutItsKey` and `LaneOfferTest` cover the signatures.

**Cost.** A few hashes and six system calls for each new lane. Programs, agents and switches of 0.3.0 use UDP with those of this release.
A switch behind a NAT gives no lane to a tenant whose link comes from another IP address than its datagrams.
