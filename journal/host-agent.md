# Merging separate tenants' traffic between hosts

## Problem

A host of 60 tenants with their own sockets lost capsules from about 0.12 M/s, where shared sockets had carried
1.2 M/s. Each capsule cost 1.9 packets, and 350 bytes toward the switch, most of them its program.

## Design

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What to merge | Records, under the agent's own sender ID. The agent would then hold the at-most-once state, and UDP could not take over after a crash | Whole datagrams with their ports. The switch treats both paths alike |
| Programs | Sent as they are: 3 requests in a packet. Once in each bundle: a switch's tenants use about as many programs as a bundle has entries | A dictionary for each agent: 115 bytes and 0.22 packets for each capsule |
| A lost definition | Acknowledgements, or sessions | IDs are never reused, and a retransmission carries its programs |
| Trust in the agent | A fleet secret on tenants' hosts | A privileged port. A sender could already forge any port with root |
| Ownership of an address | The tenant passes its descriptor. A stopped agent would keep the port bound, and closing a hostile descriptor can block | The links' cookie, and `sock_diag` every 100 ms, which also gives the user to schedule by |
| Where output may go | To the agent of any host that has sent a bundle. On a host without privileged ports, any user would receive it | Each destination returns a cookie through its agent |
| Failure | A heartbeat for each hop | One query from end to end, which also covers firewalls and NATs |
| When to send | In every turn, which merges nothing when the network is the limit. After a fixed wait, which delays an idle host | A token bucket of sends |

## Two corrections

One switch with 4 vCPUs, 15 tenants, 400,000 capsules/s, three periods of 2 s. Each row adds to the previous, in one run.

| Change | p99 in the switch, ms | Packets/s from the agent | Kept |
|---|---|---|---|
| First version | 42, 50, 29 | 54,000 | |
| Slices also get the time that bundles took | 25, 29, 25 | 54,000 | No: within the noise |
| Bundles wake no overflow thread | 3, 2, 3 | 54,000 | Yes |
| Up to 250 us between sends to one busy peer | 3, 7, 3 | 41,000 | Yes. The network's tunnel used 13% less CPU |

Bundles that arrive singly looked like unbatched traffic, so overflow threads took them and every datagram waited for a
slice. Wrong guesses came first: the step in the load, and polling. Neither later periods nor `--busy-poll-us=0` were better.

## Rates

[performance.md](../docs/performance.md#between-machines) has the method. Each entry is the rate in thousands a second,
then the hosts of 12 that lost under 0.01%, then the median host's p50 in ms.

| Tenants | UDP | Agent |
|---|---|---|
| 1 | 100: 12, 3.2; 150: 10, 3.7; 250: 10, 4.2; 400: 9, 5.3; 600: 2, 56 | 150: 11, 2.2; 250: 11, 2.7; 400: 9, 3.0; 600: 3, 69 |
| 10 | 150: 12, 4.7; 250: 11, 13; 375: 9, 15; 500: 9, 15; 750: 3, 17 | 375: 11, 3.1; 500: 11, 3.2; 750: 7, 4.2; 1,000: 3, 4.7 |
| 60 | 75: 12, 4.5; 100: 10, 5.5; 125: 4, 7.7; 150: 1, 17; 750: 0, 75 | 250: 12, 2.6; 375: 10, 2.6; 500: 8, 3.0; 625: 7, 3.8; 750: 6, 4.0 |

Congestion control helps plain UDP more than expected: a blocked channel accumulates a batch. So few tenants reach high
rates at five times the latency, and 60 still verify 78% of 750,000/s, against 99.8% through the agent. One tenant has one
switch, and one pair of hosts carried about 480 Mbit/s.

At 14.4 M/s nearly all loss was capsules that a congested channel refused (55%) or that bypassed their switch (45%). None
timed out, and one host had half of it. Some switches had a p99 of 84 ms, which was not explained; steal was 4%. The UDP run at
that rate also failed the bystander check on a host.

For each CPU second the agent does not win at the top rate: 48 polling agents used more cores than the 48 switches. Fewer,
busier load hosts would change that, but this network does not carry them.

## Light load

Single calls between network namespaces, two runs on a machine with a load average of 100. Only medians mean anything.

| Median round trip, us | Agent | UDP |
|---|---|---|
| 700 calls/s | 295, 275 | 150, 148 |
| Back to back | 189, 190 | 79, 74 |
| 700 calls/s while two processes of another user flood | 307, 232 | 155, 174 |

No datagram waits for a bundle here, but the agent must wake twice. So queries now report their route's datagrams, and an
agent opens no route below 40,000 a second. The first two rows then took 165 and 64 us, and 40 busy channels still moved to
the agents. The figures between machines were taken before that change.

## Not tried

Bundles of 1,472 bytes where the path allows them, and omitting repeated targets and forward headers, which are about 40 of
the 115 bytes. The agent divides its own time, not the host's bandwidth.
