# Design journal

Each entry has the problem, the options with their measurements, and the choice. [bugs/](bugs) has a file for each bug.

## Capsules and the switch

- [The instruction set and wire format](instruction-set.md)
- [Making the interpreter fast](interpreter.md)
- [Executing capsules in groups](capsule-groups.md)
- [The clock of the `time` instruction](allocation-clock.md)
- [Resizing on the packet thread](memory-jobs.md)
- [Merging rows by OR and by sum](merge-policies.md)
- [The pause of a live move](move-pause.md)
- [Dividing a switch's time by cost](fair-scheduling.md)
- [Fairness on UDP, and among memory jobs](udp-fairness.md)
- [A receive queue for each heavy sender](flood-isolation.md)
- [Shared sockets, and a switch at its limit](udp-overload.md)
- [One switch core at 4 M capsules/s](send-scheduling.md)
- [The cost of a switch's turn](switch-turn-cost.md)
- [Polling by default](adaptive-polling.md)
- [Which thread runs on which core](core-placement.md)
- [What a change costs the other tenants](bystanders.md)
- [The DPDK port](dpdk-port.md)

## Transports and the library

- [Lanes: the format and the switch's side](lanes.md)
- [Lanes: the tenant's side](lanes-in-the-library.md)
- [The tenants' cache misses](tenant-misses.md)
- [Credits](credits.md)
- [Encryption between hosts](encryption.md)
- [Waiting: yield on a budget, then sleep](waiting.md)
- [Executing each capsule once](at-most-once.md)
- [Retransmission timers and congestion control](congestion-control.md)
- [The client's data channel](client-channel.md)
- [A dead switch must not delay the others](client-backlog.md)
- [What the client says when a switch goes silent](client-notices.md)
- [The signal masks of callbacks](signal-masks.md)
- [Objects that a fork inherits](forked-clients.md)
- [Merging separate tenants' traffic between hosts](host-agent.md), and its replacement: [lanes between hosts](remote-lanes.md), and [their speed](remote-lane-speed.md)
- [Pacing a link by its path](link-pacing.md), [fewer bytes on it](frame-encoding.md), and [the library on slow paths](slow-paths.md)
- [Who is at a lane's other end](lane-identity.md), and [what one peer may cost a link](link-budgets.md)
- [One capsule per datagram](unbatched-traffic.md)
- [The cost of a capsule on the tenants' side](tenant-cost.md)
- [Tenants that sleep](sleeping-tenants.md)
- [Carrying on without the switch](switch-bypass.md)
- [Timing the Python package and the command line](client-python.md)
- [One driver for every binding](job-driver.md)
- [The C API and the Go package](c-api-and-go.md)

## The ledger and placement

- [One ledger](one-ledger.md)
- [Merging the stored cells into one ledger](cell-merge.md)
- [Warm followers, large transactions, and the ledger's layout in etcd](warm-followers.md)
- [Where a change's time goes](one-ledger-latency.md)
- [One allocator architecture](one-allocator-architecture.md)
- [The cost of a change in the cell leader](cell-core-cost.md)
- [Bounding the work of each event](bounded-work.md)
- [The allocator at 1,000 switches](allocator-scale.md)
- [The latency of one change](change-latency.md)
- [The tail of a resize](resize-tail.md)
- [The steps of a resize at full size](resize-steps.md)
- [Storms of resizes](resize-storms.md)
- [Placement: block size, switch choice and the one neighbor move](placement.md)
- [One planner](one-planner.md)
- [Batched cache reads against Valkey and memcached](peers.md)
- [Sharded allocations](sharded-allocations.md)
- [Consolidation: spare switches for large requests](consolidation.md)
- [Elastic allocations](elastic-allocations.md)
- [Drains and lost allocations in a full fleet](drains.md)
- [Rebalancing a surge within a second](rebalancing.md)
- [Usage totals](usage-totals.md)
- [Managed allocations](managed-allocations.md)

## Requests and the front end

- [The front end for 60,000 watching clients](front-end-threads.md)
- [A whole site on many hosts](site-run.md)
- [The control front end](control-front-end.md)
- [The gRPC server: nghttp2 or grpc++](grpc-server.md)
- [Late copies of control calls](at-most-once-control.md)
- [A retry could run twice](request-retry-window.md)
- [One budget for retries](retry-budget.md)
- [What one tenant can cost the others in the control plane](tenant-limits.md)
- [One view of the fleet for status, dashboard and metrics](fleet-health.md)
- [One version check](version-check.md)

## Liveness

- [One lease, granted by the leader or by a majority of the fleet](one-lease.md)
- [The cost of heartbeats and leases](switch-liveness.md)
- [Liveness on a thread of its own](liveness-thread.md)
- [Telling a crash from silence](crash-and-silence.md)
- [A switch on an overloaded host](overloaded-hosts.md)
- [Replacing a leader that cannot work](leader-judge.md)
- [The node message bus](message-bus.md)

## The store

- [Starting the store only on exact evidence](store-exact-start.md)
- [When an etcd member may start](store-member-start.md)
- [Allocator failover in under a second](store-failover.md)
- [Short rollbacks, and what a recovery brings back](rollback-and-recovery.md)
- [The evidence that a recovery needs](recovery-evidence.md)

## Services

- [Cache coherence and row layout](cache-protocol.md)
- [The origin as a state machine, with concurrent store calls](cache-origin-core.md)
- [One origin generation in the allocation's record](cache-origin-generation.md)
- [Letting the origin choose a key's row](cache-seeds.md)
- [Large values wait for room at the origin](cache-transfer-queue.md)
- [Cache admission](cache-admission.md)
- [Estimating a cache's hit ratio at other sizes](cache-hit-ratios.md)
- [Replacing a cache origin without a time limit](cache-takeover.md)
- [The memcached front end against plain memcached](memcached-front-end.md)
- [The load balancer's flow table](flow-table.md)
- [Where a balancer's pool lives](balancer-pool.md)
- [A balancer for unmodified UDP servers](udp-balancer.md)

## Tests and measurements

- [The deterministic simulator](simulator.md)
- [The history checker, and what it found](history-checker.md)
- [Why the history check missed lost writes, and what it checks now](history-gaps.md)
- [The independent check of the promises](independent-check.md), and [its repetition after the last fixes](independent-check.md#the-check-after-the-last-fixes)
- [Checking every answer at 14 M capsules/s](benchmark-checks.md)
- [The generator's own cost, and its default cores](generator-cost.md)
- [The generator's cost for each capsule](client-working-set.md)
- [Generating load for tenants that share nothing](separate-tenants.md)
- [14.4 M capsules/s on one machine](whole-machine-throughput.md)
- [Running a fleet on one machine, with real faults](local-cluster.md)
- [Running the fleet on separate machines](multi-host.md)
- [Where the time goes between machines](separate-machines.md)
- [Soak: does memory grow under churn?](soak.md)
- [First use on a clean machine](first-use.md)
- [The time of CI](ci-time.md)
- [The baseline](baseline.md)
- [The figures of the releases](release-figures.md)

## Replaced designs

- [Rings for tenants that share no socket](shared-memory-rings.md)
- [The cell ledger: what waits for a commit](cell-ledger.md)
- [Moving an allocation between cells](cell-moves.md)
- [When the leader may declare a switch down](cell-failure-detection.md)
