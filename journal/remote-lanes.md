# Lanes between hosts

**Problem.** Tenants on other hosts went through the whole datagram stack and then through the agent's rings, and a container got neither.
A quarter of `tenants.toml` with `hosts = 2`, on 8 cores, saturated at 1.27 M/s, with all three of tenants, agents and switches at 1.6 us for each capsule.
The last commit with that agent is 1656e0c5, and [host-agent.md](host-agent.md) describes it.

## The design

The plan was a capsule frame with a sender ID and a number, replay windows in the switch, and a channel that repeats by UDP after the agent's death.
That puts a second kind of capsule into the hot paths of the library and the pipeline, and needs stored forwards and replay filters in endpoints again.

A lane already has all of that: the frame number is a sequence number, the ring is the store of answers, and the released count is the acknowledgement.
So the rings are copied line for line, and the released counts are passed from end to end. The agent then holds no state, never renumbers and never
acknowledges. Neither hot path changed.

| Question | Choice | Rejected |
|---|---|---|
| Transport | TCP, one connection for each agent and switch. The kernel retransmits, controls congestion, segments and coalesces, and each link has a queue of its own that no UDP flood reaches | An own protocol on UDP: the same kernel cost for each send, plus timers and windows to write and test. It would save TCP's pure acknowledgements, 14% of a switch's packet thread |
| Who carries a lane when the agent fails? | A thread in the tenant's process, with the agent's own class | Closing the lane and fetching its last frames by UDP: endpoints' replies would then go by UDP, where a loss or a NAT drops them |
| How is a paused agent fenced? | The tenant maps a copy of the memory at the same address, and the switch follows the highest generation | A lock word cannot stop a process that is paused in the middle of a frame. New memory at a new address would need hooks in every reader, poller and view |
| Who notices a pause? | A timerfd that the agent keeps restarting, in the tenant's epoll instance. It costs a healthy tenant nothing | A heartbeat word needs a timer in each tenant, and endpoints have none. A notice from the switch by UDP does not pass an idle NAT. One timer for all tenants could be stopped by any |
| The switch's side | A gateway on the packet thread is the tenant of an ordinary lane | Parsing frames straight from the stream saves a copy (7% of the thread), but needs its own queues for the scheduler |
| Whom does the agent trust? | Nobody: the switch's ticket proves address, tenant and token. The privileged port and `sock_diag` are gone | |
| Encryption | A link is a byte stream, so TLS can wrap it. The greeting reserves three bytes for that | |

Bundles were compressed, and frames are not. A capsule of the main job takes about 200 bytes on its links in all, or 60 MB/s for a switch at 300,000/s.

## What failed

- **One watchdog for each lane, all restarted at once.** With 500 lanes that took 6.7% of the agent, in one stall of over 1 ms every 20 ms. A tenant's lanes now share one, and a turn restarts at most eight.
- **A lost handshake.** With 4% loss and a faulty agent, a history run had one timeout. A lost SYN costs TCP 1 s, which is the likely cause. A relay now connects again after 25 ms, and three seeds passed.
- **`is_closing` cannot hold across a network.** An endpoint that saw it would reply by UDP. It is not passed to endpoints, and the switch waits 100 ms before the close frame instead.
