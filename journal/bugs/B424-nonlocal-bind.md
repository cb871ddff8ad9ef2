# B424: every address counted as local under `ip_nonlocal_bind`

**Symptom.** With `net.ipv4.ip_nonlocal_bind=1`, a proxy on `0.0.0.0:PORT` took every server on that port for itself, and answered no flow.

**Cause.** Two copies of `IsLocalIp` took a successful `bind` for proof. The other one made sockets offer rings to remote peers and keep their datagrams from the host agent.
An exit report relied on `bind` too, and the cache had a third test, by `getifaddrs`.

**Fix.** One `IsLocalIp`, in `base/host_addresses.h`, also connects the socket, which needs a route from that source. It sends nothing.
`capsule fleet run` still lists the interfaces, because it must not take all of 127.0.0.0/8 for its own nodes.

**Rejected, from reading.** `getifaddrs` misses local routes, which `--source` can use. Comparing an address with the source of the route to it fails for secondary addresses.

**Test.** `test_remote_server_on_the_port_of_the_proxy_is_used_under_ip_nonlocal_bind` in `tests/faults/balancer/test_udp_proxy_health.py`.
