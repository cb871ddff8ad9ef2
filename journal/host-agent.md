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

## Rates of the first version

[release-figures.md](release-figures.md#between-machines) has the method. Each entry is the rate in thousands a second,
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

## Compression

Bundles averaged 1,050 bytes, so the bytes of a capsule decided the packet rate, and the tunnel of a host with 60 tenants
was saturated at about 1.1 M capsules/s. Most bytes repeat: tokens, secrets, sender IDs and zeros.

| Option | Assessment |
|---|---|
| LZ4 or zstd on a bundle | Not built. It matches bytes across tenants, so one could guess another's token from the sizes |
| Templates that outlive a bundle | Not built. By estimate a fifth smaller, but each needs an acknowledgement, or one loss drops a round trip of traffic. A capture could not be decoded |
| XOR with an earlier record of the same owner in the bundle | Chosen. A host and a switch have few tenants in common, so most records find one |

With compression a full datagram also gains from a bundle, so those no longer go by UDP. On nine machines, one run each:

| | Before | With compression |
|---|---|---|
| Packets/s of a host with 15 tenants at 300,000 capsules/s, received and sent | 32,000, 34,000 | 17,000, 20,000 |
| Loss of four such hosts at 450,000/s | 0.4 to 8.6% | At most 0.003% |
| Loss of one host with 60 tenants at 1.3 M/s | 9 and 14% in two runs | 0 |

It takes 7 to 11% of a loaded switch's packet thread. Beyond 1.3 M/s the generator falls behind its schedule, with the
tunnel at about 75%.

## Stalls

A virtual machine is often descheduled for tens of milliseconds. Three things turned that into loss while the kernel
dropped nothing. Each row removes one correction from the final build, in two runs.

| Correction | Trial | Loss without | With |
|---|---|---|---|
| The agent holds what a full ring cannot take. A ring has a sixteenth of a socket's buffer | One balancer at 1.6 M/s | 13 and 18% | 0 |
| The scheduler's pool packs datagrams, instead of holding 8,192 of any size | Each switch stops four times for 70 ms | 0.03 and 0.06% in 2 of 8 host runs | 0 |
| A route closes 100 ms after its next query is due and its sender runs, not 125 ms after the last one. A stalled switch had sent its backlog by UDP | The same for 150 ms | 3.4 to 7.1% | 2.7 to 5.4%, lower in all 8 |

What remains in the last row are capsules that bypass a switch after 100 ms, as intended.

A single cache also stopped at about 300,000 operations/s, because its origin had one registration slot for each write in
progress. Since [writes share slots](cache-takeover.md), and with the [window's correction](congestion-control.md#stalls-of-the-reply-path),
9 instead of 4 of 12 single tenants reach 750,000/s. The sweeps of 10 and 60 tenants predate both changes.

## Backends on other hosts

They raised the fleet's loss at 14.4 M/s from 0.015% to about 0.5%. The same few hosts lost most in each run. On the idle
network their tunnels carried 12,000 full datagrams a second without loss, which suggested a queue in the agent. That was wrong:
beside the load, bare datagrams between the same hosts waited as long as the capsules did. A shard receives all of its
backends' replies from one host, and so through one tunnel.

## Not tried

Bundles of 1,472 bytes where the path allows them. Spreading one shard's backends over several hosts. The agent divides its
own time, not the host's bandwidth.
