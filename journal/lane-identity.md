# Who is at the other end of a lane

**Problem.** Testers showed six ways in which a lane led to the wrong process (B751, B761, B762, B763, B768, B772). They had two causes. A ticket was a bearer secret,
and went to whoever held a socket name or a TCP port. An endpoint proved its address once, and its token never. The last commit with that protocol is 5569e67e.

## The handshake

| Option | Why not, or why |
|---|---|
| The acceptance repeats the offer's proof | The ticket still goes out first, and works at the real switch |
| The peer shows a proof before it gets the ticket | It costs a round trip. An impostor fetches that proof from the real switch |
| One secret for the Unix socket, another for the gateway | A tenant with a process on each host carries the first to the switch's own socket |
| **Signatures under a key that is never sent, and no connection to a name that others can take** | Chosen. It adds no message and no round trip |

No signature helps against a process that passes all messages on, so each path also needs an owner. The abstract name is used only where the switch's address is local, because
there the switch holds it. The socket directory is not writable for tenants. A switch either holds its TCP port or has no gateway that a proxy could reach. That is not true of
the public address of a switch behind a NAT, which therefore takes a link only from the lane's own IP address.

The first sketch authenticated an endpoint by the forward secret, as the report proposed. That is wrong: every UDP forward carries that secret, so anyone who has held the port has it.
The key is derived from the token itself. The offer signs the switch's addresses, because a holder of the port could otherwise pass a genuine offer on from its own address.

## The address

| Option | Packets for each lane | Why not, or why |
|---|---|---|
| A challenge every second, and close without an answer | 1/s, also when idle | A lost datagram or a busy endpoint ends a lane that owes replies |
| A timer that renews idle lanes too | 0.5/s | It wakes idle switches and endpoints. A channel's lane ends after the same 10 s, so its first capsules use UDP anyway |
| **A challenge every 2 s while capsules may forward, and a lease of 10 s** | 0.5/s in use, 0 when idle | Chosen. The answer joins the link's other frames |

A lease alone would leave a failover waiting for 10 s. So a process without the lane answers by UDP, which closes the lane, and `Accept` tells the switch.
At first that only caused a challenge, and a cache's first read after `Serve` could overtake the answer and fail. Now it also suspends the leases, unless the endpoint names a lane that it has.

Eight tries at one a second survive congestion, but not a flood that takes 90% of an endpoint's datagrams. Faster retries would add load to a congested network, in which all lanes
are late together. They are therefore limited to the second half of the lease, and to 200 a second for the switch. In `AddressLeaseTest`, no forward is diverted in 600 s at 30% loss
and a round trip of 800 ms, in 120 s at 90% loss, or by an outage of 7 s. A lapsed lane gets no offers, which would come 200 times a second.

Any challenge since the last proof may be answered, because its nonce is a keyed hash of its time. So a round trip longer than the retry interval loses nothing.

## Upgrades

The offer has a new type and the agent's request a new size. Each release ignores those of the other, so mixed peers stay on UDP. An earlier switch ignores an endpoint's start, as a clock query for an unknown stream.
