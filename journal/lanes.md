# Lanes: the format and the switch's side

**Problem.** A capsule cost the switch 2,230 instructions, of which the interpreter had 640. The rest treated a shared-memory ring as a
lossy network: a copy into a receive buffer, a datagram parser, a replay window, a stored answer, an outbox and a copy into the ring.
A prototype without those needed 1,290. It had no set-up, refusals, moves, UDP or faults, which is what this design adds.

## Decisions

The alternatives in this table were rejected by reasoning, not built.

| Question | Choice | Alternatives |
|---|---|---|
| How does an endpoint's reply reach its channel? | Through the switch. Every lane ends at a switch | A ring for each pair of endpoint and channel, as before and in the prototype. It saves the switch a copy, but tenants poll twice as many rings, need a rendezvous of their own, and can lose a reply while that ring is being set up. A container would need a socket for each peer |
| What if the channel's ring is full? | The switch returns the reply to the endpoint | Dropping it loses an answer that nobody retransmits. Waiting lets one stopped channel block an endpoint. Rings large enough for every pending capsule let a tenant make the switch touch 2 GB |
| What does an endpoint's lane cover? | One allocation, authenticated once by its offer | One tenant, with secrets in each forward. An endpoint that has missed a token rotation, or has yet to call `Accept`, then drops a forward. On UDP a retransmission repairs that |
| A capsule that may forward to an endpoint without a lane | Refused before execution with `needs_udp` | Executing it needs a stored forward and a retransmission, which is the cost that lanes remove |
| The lease ends between execution and output | The first frame of each ring's output is published last. Without a lease it stays unpublished, and hides the rest | Dropping the output, as on UDP, loses answers that no retransmission recovers. A check for each capsule costs a clock reading |
| Who connects? | The tenant, to a Unix socket of the switch, with a ticket that came by UDP | The switch sending to the tenant's socket, as before, cannot reach another network namespace. A well-known name can be taken by any local user |
| How does a reader recognize a frame? | A stamp of 7 bits. The writer clears the next line if it happens to hold the next stamp | The prototype's 44 random bits match old payload bytes once in 2^44 frames, which is weeks at 30 M/s. A stamp of 64 bits leaves a line room for only one argument |
| Doorbells | The reader stores the number of the frame that needs one, as virtio does. One fence for each batch | An atomic exchange for each frame, as before, makes `Submit` wait for the line. A flag needs clearing, and a counter loses a wake-up after a spurious one |
| Variable frame sizes | A chunk always has room for the largest frame at its cursor | Skip frames use the memory better, but add a case to every reader |

A frame is copied into an ordinary capsule record, so authentication, admission, traces and replies have one implementation.

`spec/lanes.pml` checks the change between a lane and UDP: 7.5 million states, and each of six safeguards is needed.
libFuzzer ran 7.9 million inputs of `lane_fuzzer` under ASan and UBSan without a finding. Its first run had stopped at an input that carried the canary itself, so those are now rejected.

## Measurements

`lane_bench` loads one packet thread with 15 tenants of four channels and one endpoint each. All runs shared the machine with builds, and its
threads were not pinned, so the times are rough. They are the packet thread's CPU time for each verified capsule, in alternating runs.

| Version | ns, first series | Second series |
|---|---|---|
| The first | 210, 290, 294 | 288, 242, 236 |
| With prefetches of the output, and each lane holding its scheduler account | 217, 239, 224 | 219, 221, 187 |
| With the polled lanes sorted by tenant | | 203, 248, 187 |

The two changes of the second row were not timed apart. Writing the output had taken about 30% of the thread's samples, because each store waited for
a line of the tenant's core. Sorting gains nothing measurable with 75 lanes, but makes a slice's scan independent of other tenants' lanes.
The roofline is about 120 ns: 1,070 instructions at three a cycle. At 20,000 capsules/s an unpinned thread used 0.15 of a core, in one run.

**Instructions.** Admission, execution and output take about 1,400 for each capsule of `lane_bench`. `bench/instructions` counts 2,220 for the whole
thread, against 2,600 to 2,950 with rings. Much of the difference to 1,400 comes from the tool: callgrind makes the thread about 50 times slower,
the scheduler measures that, and its slices shrink to a few frames that each pay for a scan and a commit. The count with real slices is not measured.

**Wrong guess.** The first version read the clock once for a turn, and took frames that arrived later. A preempted switch would have given those a
`time` before their send. A batch now lists its frames first.

**On the whole machine** a capsule cost a switch 440 ns, with six switches on each core. A quarter of the samples in `ParseCapsuleFrame` were the first loads of
the program segment, which is then in no cache.

A profile with six switches and 88 tenants on each core, at 1.8 M/s for the core, is flat and waits for memory:

| Samples | Where |
|---|---|
| 13% | The context switch of a yield. Its share falls as turns grow |
| 6% | The writer's load of the next frame's line, mostly for relayed replies |
| 4% | The first loads of the program segment |
| 4% | The page walks of the rows' prefetches, although the arrays are on huge pages |
| 4% | The headers of a lane's later frames, and the private lines of the lane |
| 6%, in another profile | The switches' other threads. Only one of their runs in 2 s exceeded 0.25 ms |

The switch now prefetches the segment, the lane's private lines, and the output of all relayed replies of a batch at once. Such a core saturated at these rates, in M/s. Each pair ran
at the same time, beside compilers that moved the rates by more than the change did. The three prefetches were not timed apart.

| Before | 2.60 | 2.97 | 3.19 | 2.99 |
|---|---|---|---|---|
| After | 2.74 | 2.72 | 3.60 | 4.14 |

So a capsule costs a shared core 240 to 380 ns, against 220 for a lone switch. Huge pages for the switch's heap (`glibc.malloc.hugetlb=1`) gave 3.68 and 2.51 against 3.15 and 2.94, and were not kept.
The lead that is left is the format: a lane takes three pages in each turn, for its control fields and segments and for its two rings.

**Not done.**
- The residence of backlogged lanes is sampled: every 50 ms the switch times the last frame of one lane. Half of the backlog's duration, the earlier estimate, gave a p99 of 335 to 670 ms
  where the round trips had 120 ms and the samples have 30. One sample stands for all backlogged tenants of the switch, so it can miss the slowest.
- Capsules of lanes never form groups. One channel that sent only cache reads cost 260 ns for each.
- Probes stay on the packet thread. Their answer is the proof that this thread runs, and in a pinned switch another thread would take the same core.

The last commit with datagram rings to switches and endpoints is 4acd51a.

## For tenants on other hosts

See [lanes between hosts](remote-lanes.md).
