# What the client says when a switch goes silent

## Problem

An idle tenant must hear of a crash within 2 s, also when no allocator has a quorum. But a paused or
partitioned switch resumes with its memory intact, and a loss notice without a loss would make tenants
discard good state.

## Options

| Option | Verdict |
|---|---|
| Only the allocator's watch stream | Says nothing without a quorum |
| Report silence as a loss | False after a pause. The client also cannot invent the next epoch |
| Report "unknown allocation" from a restarted switch as a loss | The same answer comes from the source of a move once its redirect has expired, and after a delete |
| **Two kinds: `unreachable` from probes, `lost` only from a later epoch** | Chosen |

## Details that matter

- **Probes are counted, not timed.** With "no answer for 800 ms", a client that was itself suspended
  would report every allocation when it wakes. Four unanswered probes need four rounds of the client.
- **"Busy" and "moved" are not signs of life.** A sealed source keeps redirecting while its
  destination is dead, and a destination stays busy while its source is dead. Only "serving" resets the count.
- **Each allocation is probed, not each switch.** One probe for each switch is cheaper, but misses an
  allocation that moved while the watch was down. A probe is 48 bytes, so 30 share a datagram.
- **The loss is published before the notice.** Channels compare epochs when they return a completion,
  not when they receive the reply, so a reply that was already queued is withheld too.
- **A silent watch is a failed watch.** A paused replica keeps its TCP connection open. Replicas send an
  empty message every 250 ms, and the client changes replica after 700 ms without one.
- **Absence from a watch's first list is not a deletion.** The list may be older than a create that
  another replica acknowledged, so the client asks the cell's leader.

## Measurement

One idle Python client held 4,000 allocations on eight switches, on a 32-vCPU VM shared with builds
(load 36). The time runs from the start of `capsule fault kill` to the first notice of the last allocation.

| Allocators | Notices | Two switches, one after the other |
|---|---|---|
| All up | 500 and 572 `lost` | 789 and 832 ms |
| All killed | 500 and 500 `unreachable` | 877 and 956 ms |

Handles that were already lost and had not adopted their new epoch are not probed, and got no second
notice. The client used 2.7% of a core while idle, and 6.9% with every allocator and four switches down.

## Forwards

The first endpoint accepted a forward only from the address in the handle. After a move the new switch
forwards before the endpoint's watch reports the move, so that rule would drop packets, and a source
address can be forged. A secret derived from the token has neither problem, but has the same race at a
token rotation. So a forward carries the secrets of both tokens while the previous one is valid.

## A rotated credential

Rotating a credential ended the watches of running clients. Their tokens stayed valid, so they kept sending
capsules, but after a switch crash they got `unreachable` and never `lost`.

| Option | Verdict |
|---|---|
| Keep the watch, with tokens removed from the records | Whoever stole the credential still sees every allocation's name, size and endpoints |
| Let a get call authenticate with the token, and poll | The notice waits for the poll, and each poll costs a transaction |
| Watch again, presenting the tokens | Chosen: the caller learns only about allocations that it can already use, and a token rotation ends that |

Such watches have limits of their own, so that a thief cannot use up the tenant's.
