# B452: balancer packets faulted in a new epoch

**Found by** one overloaded run of `faults.toml`: 1,251 packets of two allocations ended in `endpoint_out_of_range`, in epoch 2.

**Cause.** Until a new epoch has its pool, each packet carries its own slot of the pool, taken from the allocation's record. A record of an
earlier epoch may have an old pool, so the library then sent the plain program, which forwards an empty slot to backend -1. A handle gets into that state when
the restarted switch tells it of the loss before the allocators do. In that run a rack and the leader had died together, and the watch had to reconnect.
Before [U1](U1-switch-decides-flows.md) such packets bypassed the switch. Reading the code showed a second way: `AdoptEpoch` on another thread, between the choice of a
packet's program and its submission.

**Wrong guess.** That the new epoch lacked its endpoints. They are part of the installation.

| Option | Verdict |
|---|---|
| Carry the slot of the old record | A backend that was drained or replaced meanwhile would get new flows |
| Refuse the packet, or fail it as unavailable | The record usually follows within milliseconds, and another process may already have restored the pool |
| Hold the handle's route until the pool is written | The restoration needs that route too, and the prober reports a route without a switch |
| Always wait, and delete the carried slots | Simpler. But a restoration takes 1,026 capsules, which is 2 s at a limit of 500 a second, and a one-way packet cannot be sent again |
| The program replies without an effect while its slot is empty, and the channel treats that as `busy` | Chosen. The switch decides, so no race in the sender matters |

The background restoration now repeats until it succeeds, because no further packet need follow a waiting one. It also asks for the record.

**Cost.** One instruction for each packet, and `Request::retry_on_reply`.

**Tests.** The three `LoadBalancerTest.PacketWaits*` fail without the fix. A stress test of the race with `AdoptEpoch` never hit it, and was not kept.

**The run's 40 violations** were loss notices after 5.4 s. The leader died 6 s after another allocator had lost its disk, and no leader was elected until it returned. That build
had unmerged changes of the store, and the balancer has no part in it.
