# Executing each capsule once

## Problem

A switch executed every copy of a datagram. At 1% duplication between hosts, `capsule bench` found 60,733 wrong
answers in 5 s, and a duplicated unlock gave a lock two holders. For the same reason only idempotent capsules could
be resent, so at 1% loss the others went unanswered. Both need the switch to recognize a copy and to repeat its answer.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| What is numbered | Each capsule; each datagram | The datagram: one check for up to 48 capsules. A retransmission is encoded again from the capsules that still wait, so the client stores no bytes |
| Who picks the sender ID | The client, with no round trip; the switch | The switch. It cannot tell a new client-chosen ID from one that it has evicted, so a late copy would run. The price is one round trip for each channel and switch |
| Moves | Copy the window with the allocation; retransmit to the first switch | The first switch. A sender spans allocations, and the pause gets no more data. That switch answers for 5 s after the move, and later the outcome is unknown |
| Shape of the window | A bitmap or ring of fixed span; the list of stored answers | The list. A span of 4,096 is 14 ms at 300,000 datagrams/s, so one slow endpoint would stall the channel or lose its retransmission |
| Where answers are stored | A log of the last second; chunks freed by acknowledgements | Chunks on a stack. The log would stream about 30 MB/s through each switch's caches. Acknowledgements ride on requests |
| Finding an answer | A hash table; a walk | A walk over the first 32 entries, and hashing only beyond them. A sender with one datagram in flight touches no table |
| Capsules that expect no reply | | They are acknowledged at once, so a low-water mark alone would turn reordering into loss. A window also keeps its last 256 released numbers |
| Refusals | Compute again; store | Store. A copy that got "moved" after its original had executed would execute again on the new switch |

### After a restart or an eviction

"Unknown sender" does not mean "not executed": an earlier copy may have run. Ending every such capsule as unknown is
safe, but then the first capsule of a long-lived channel after any restart times out. So the switch also states for how
long it has forgotten nothing, and a capsule that is younger is sent again.

An endpoint has the same problem across its own restart, and retransmission makes it likely instead of rare.

| Option | Verdict |
|---|---|
| Compare the forward's wall time with the endpoint's start | Wrong under clock skew, in both directions |
| The forward carries its age | Covers retransmissions, but not a copy that the network delays |
| The switch learns an ID of the endpoint and stamps forwards with it | Exact, but the first forward after each restart is lost although nobody got it |
| **The endpoint asks for the switch's clock, once for each stream** | Exact for clock rates within 0.1%. It holds the stream's first forwards for one round trip |

The first version sent the allocation's token in that query, to the source of any authentic forward. That would have
given the token to anyone who knew only the forward secret. Endpoints now authenticate with the secret.

### NAT and small MTUs

| Question | Options | Choice and reason |
|---|---|---|
| Endpoint replies to a client behind NAT | Always through the switch; if the switch sees another address than the client's; by trial | By trial: both ways until a direct reply wins, or 16 relayed ones in a row. The first costs every client a third hop, and the second misses firewalls that translate nothing |
| MTU | Probe each path; one size for all | 1,248 bytes for all. The path from a switch to an endpoint gives no feedback to probe with. A batch of 64 capsules with four programs grows from 102 to 109 bytes a capsule |
| Payloads above that size | Lower the limit; fragment | Two fragments. A 250-byte key with a 1,024-byte value does not fit one datagram |

Across three network namespaces, with source NAT and a filter that dropped IP fragments and UDP packets above 1,280
bytes, payloads of every size from 0 to 1,472 bytes and 50,000 more forwards were each answered and delivered once.

## Cost

`pipeline_bench`, mixed tenants, for each capsule. Instructions were counted by callgrind, with AVX2, and include the
check of the answer. The machine had two to three runnable threads for each core, and the same binary varied by a
factor of 2 to 3, so the times are the lowest seen and the instruction counts are the better guide.

| | Before | After |
|---|---|---|
| Batches of 64: instructions | 791 | 1,028 |
| Batches of 64: time, 1 switch and 48 switches on a core | 118, 119 ns | 90, 159 ns |
| One capsule in each datagram, 64 senders: instructions | 1,183 | 1,568 |
| One capsule in each datagram: time, 1 and 48 switches | 172, 184 ns | 152, 279 ns |

In a profile of a saturated switch with batches of 64 over UDP, storing answers took about 10% of the packet thread,
or 25 to 30 ns a capsule. Nearly all of it is the second copy of each reply. Prefetching the chunks that a batch will
reuse gained nothing: egress and the cache took 0.65 to 0.79 of the time of three unchanged functions without it, and
0.68 to 0.75 with it (0.28 before the cache). Not storing the replies of idempotent capsules would save most of the
copy for caches, but a lost reply would then execute them again. It was not built.

An idle channel takes 2.7 KB, where it took 2.6. A sender takes 1.1 KB of a switch.

## Bounds and capsules in flight

The pipeline used to give each capsule in flight a copy of its bounds when they changed, and tests changed them at every
stage. A running switch never got there, because it drains the pipeline after each batch. `Publish` and `Remove` now
drain it themselves, and the copies and the stage-by-stage stepping are gone. The safeguard check removes that drain.
