# The history checker, and what it found

## Problem

The simulator has no sockets, threads, etcd or client library, and the load generator was written
alongside the product. The promises also needed a check of real processes by an author who wrote none
of them. `tests/history` was written from the design, the manuals and the public headers.

All figures are from a shared 32-core VM whose load average was between 30 and 170.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Swaps of unique values, with a zone test over chains of swaps | A general search, which is exponential in unknown outcomes | O(n log n), and a crash leaves hundreds of unknown outcomes. It agrees with exhaustive search on 30,000 random histories |
| Each word encodes its write, array and row | Counters | A foreign, leftover, misplaced or torn word names its source. A counter cannot tell one lost write plus one repeated write from none |
| A bulk-loaded table in every allocation | Registers only | Freed blocks would be almost all zero, and missing zeroing would rarely show |
| A raw client without timeouts | The library only | The library leaves a lost epoch at once and withholds its replies, which hides a switch that still answers |
| Missed time limits are compared with recorded stalls | Wider limits | The limits stay at 1 s and 2 s, and a run that the machine spoiled is inconclusive, not passed |

## Defects in the product

No run returned a wrong word, lost an acknowledged allocation, or got an answer from a superseded epoch.

| Finding | Evidence | Fix | Afterwards |
|---|---|---|---|
| P5 was missed when the leader died about 600 ms after a switch. Its successor restarted the 750 ms silence timer | Notices after 2,011, 2,031 and 2,059 ms; 1,810 and 1,940 ms in other runs. Killing both at once took only 1,222 ms | A new leader uses the silence that witnesses have measured | 1,287 to 1,510 ms in five runs of `late_leader_kill` |
| A rotated token reached clients before the switch. If the leader failed in between, a healthy switch rejected every capsule until the next election, or for as long as there was no quorum | 272 rejected capsules in `random`, seed 16 | Clients see the token once the switch has confirmed it | Not seen again. The window is milliseconds wide, so that is weak evidence |
| A listing showed one block in two allocations. The source of a move had restarted, and its record kept the released blocks until the move was decided. Memory was not shared | Two runs | Such a record has no layout | Not seen again |
| Failover after a pause or partition of the leader had almost no margin | 760 to 995 ms in most runs, and 1,069, 1,143 and 1,189 ms | A shorter etcd election and takeover delay, and list calls paced by size | See below |

After the first of those failover changes, four runs still took 1,033 to 1,110 ms, with a load average
above 100 and at most 42 ms of recorded stalls. Three of them, repeated at `nice -15` on a newer build,
took 519 to 752 ms. So CPU starvation was the likely cause, and the stall probe had missed it: the
kernel runs a thread that mostly sleeps almost at once. The recorder now also reads the run-queue wait
of each allocator's event loop. After the remaining changes, 23 runs with a failover took 461 to
864 ms at normal priority.

The failover figure is an upper bound. It starts before the fault is injected, which takes about 70 ms
for a partition, and ends with the first list call that was *invoked* after the fault.

## Defects in the check

| Symptom | Cause | Change |
|---|---|---|
| "No notice" | The allocation had left the crashed switch earlier and returned later | Use its last arrival |
| `old_disk` passed with the store's start policy removed | The lagging allocator was paused, and caught up from its socket buffers | Kill it instead. The mutant now fails |
| Timeouts at a healthy switch | The token had been revoked without a grace period, and answers to bad tokens are rate limited | Exempt revoked tokens, but count the rejection of a valid one. That exposed the rotation defect |
| Failover of 1,476 ms | The pause for a disk copy was timed from its end | Time it from its start |
| A block granted twice | A list over two cells read an allocation that changed cell 1.8 s later than the rest, as documented | Skip such a record in that one listing |
| An allocation that no create returned | Its switch crashed during the install, and the create was later refused | Allow the record until the refusal |

The histories of the rotation and double-grant defects still fail with the final checker.

## Independent review of those changes

A second reader compared each change with the promises. Each correction has a test with an altered history.

| Change | Was the old check wrong? | Was the new one as strict? | Correction |
|---|---|---|---|
| Last arrival | Yes | No: an epoch that was on the switch at the crash, left and returned needed no notice | A notice is also required if listings show one version on that switch before and after the crash |
| Revoked tokens | Yes | Stricter for rejections. Weaker for a client that never got the new token, a refused rotation, and a rotation up to 1 s after the capsule was lost | The rotation must be effective, start within 200 ms of the send, and be under 2 s old while there is a quorum |
| Disk copy | Yes | Yes: the same start time and limit | None |
| Allocators' CPU waits | No: the limits were missed | No: waits of any replica, also during timers, turned a violation into a skipped test | The waits are reported and excuse nothing |
| Change of cell | Yes | No: every overlap with such a record was skipped | An overlap is a violation if the other owner is unchanged in a later listing, or within one record |
| Refused create | Yes | No: it needed no switch fault, and allowed `moving` and `resizing` | It needs a switch fault during the call, and a record that is not installed |

The five new or extended tests fail with the previous checker. Fourteen kept histories of earlier failed runs
have the same verdicts with both checkers, and eleven scenarios with seed 900 pass with the stricter one.

## Mutants

Each ran once on real processes, and each was detected.

| Removed | Scenario | Violations |
|---|---|---|
| Zeroing | `no_fault` | 146 `isolation`, 6 `contents`, 1 `cache` |
| The lease check | `switch_partition`; `long_pause` | 66 `fencing`; 5 `fencing` |
| The fence delay | `switch_partition` | 27 `fencing` |
| The token check | `no_fault` | 1,551 `access`, 207 `linearizability` |
| The seal of a move | `move_faults` | 149 `linearizability`, 26 `cache` |
| Dirty tracking | `move_faults` | 110 `linearizability`, 4 `cache` |
| Holding back an etcd member | `old_disk`; `wiped_disk` | 35,253 `durability`; 99,549 `durability` |

## Repeated after the last fixes

`tests/history/run --seeds N --load-factor 3`, run by the second reader with the stricter checker and unused
seeds. Seeds 901 and 902 ran side by side, with a load average of 0.8 before and 8.3 after. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| 2e09875 | 901 | 22 of 22 | 2,864,805 | 166 | 1,384 ms | 998 ms | 821 ms |
| 2e09875 | 902 | 22 of 22 | 2,837,968 | 175 | 1,259 ms | 1,000 ms | 831 ms |

## Drains, the queue, quotas, cells and floods

A third reader added seven scenarios while the allocator, its transport, the handover and the interpreter
were rewritten. That reader also reviewed the corrections above: each only narrows an exemption.

They found one defect, which was older than the rewrite. The fleet status showed a draining switch as
empty while a move onto it was undecided, and the switch then held the only copy for 230 ms. An operator
who restarts a switch when `capsule switch drain` returns would have lost that allocation. Since 07b3655
the count includes such moves.

The runs shared 8 cores with other tests, at a load average of 50 to 230.

| Commit | Seed, load factor | Scenarios | Result |
|---|---|---|---|
| 27e3330 | 1001, 3 | The first 22 | 20 passed. Failover took 1,030 ms in `random` (inconclusive) and 1,312 ms in `cells_move_faults` (a violation) |
| 546fca7 | 1002, 2 | Five new ones | Four passed, and `cells_drain_faults` found the defect above |
| 546fca7 | 1003, 2 | `cluster_kill`, `all_allocators_down`, `move_faults`. Each node ran 74714ef until its restart | Passed |
| 546fca7 | 1004, 2 | `move_faults`, `cells_random`, with about half of the nodes on 74714ef | Passed |
| 751a940 | 1002, 2 | The seven new ones | Passed |
| fcba86a | 1006, 3 | All 29 | Passed. Slowest `lost` notice 1,324 ms, `unreachable` 919 ms, failover 883 ms |

In the 1,312 ms failover the new leader was elected after 470 ms, the allocators waited 669 ms for a CPU,
and lists had taken up to 409 ms before the fault. One repeat on 8 reserved cores, at 479b040, took 516 ms.

With every program built for ThreadSanitizer, at 751a940, no allocator or switch reported a race in three
scenarios. The recorder reported 15; those inspected are the reference count of `absl::Status`, whose library
is not instrumented. `cells_move_faults` timed out. `cells_drain_faults` missed time limits, and lost two
epochs when one switch answered no control message for 1.5 s while it served capsules. The cause is unknown,
and no ordinary build showed it. ThreadSanitizer takes the launcher's `clone` for a fork, so that build
called `__clone` instead.

No mutant has been run against the new checks, and `flood` does not assert that the switch isolated the flood.

## Repeated after the scaling work

`tests/history/run --seeds N --load-factor 3` on 8 cores, while the other 24 ran the tests. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| 2dded00 | 1007 | 28 of 29 | 4,187,887 | 220 | 1,411 ms | 1,001 ms | 855 ms |
| 534e2af | 1008 | 29 of 29 | 4,073,570 | 245 | 1,399 ms | 999 ms | 836 ms |

Simulator seeds 9000 to 9499 and the four Spin models passed at e54f4cc. Both changes below are to the check.

| Finding | Cause | Change |
|---|---|---|
| "No create returned" a listed allocation, in `cells_drain_random` with seed 1007 | The create's switch was paused during the install. Its cell was being drained and refused it, and the next cell granted it under a new ID. The first record never served, and was gone when the call returned. The exemption covered only a call that every cell refused | It also covers a grant by another cell, if the record is lost or its own switch was faulty. The kept history passes with it. The manual now describes this case |
| A soak test, not this check, found that a late cache hit from the source of a move became an internal error | A cache read that failed to parse was recorded as an unknown outcome | It is a `cache` violation. A mutant that misclassifies about one reply in 1,000 gave 4 in `no_fault` |

## Repeated after the second transaction in flight and the short capsules

The same command on 32 cores, with 4.2% steal. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| e72bf93 | 1010 | 4 of 4: `leader_kill`, `wiped_disk`, `old_disk`, `move_faults` | 559,888 | 17 | 864 ms | | 867 ms |
| 34df958 | 1009 | 29 of 29 | 4,036,467 | 247 | 1,273 ms | 1,000 ms | 869 ms |

Simulator seeds 15000 to 15239 passed at e72bf93, and 20000 to 20499 at 34df958. `fencing.pml` and `LedgerTest` cover the
orders of two transactions in flight. In 48 seeds the simulator sent 1,500 second transactions and deposed
12 leaders with two in flight. A mutant that takes the second one's conflict for a commit fails on seed 0.

Reading the code found two ways to delete the allocations of a live tenant with a deleted tenant's name: a stale read, and a
stalled copy of the deletion. ed8f9cd fixes both. No scenario deletes a tenant while nodes fail.

## Repeated after the replay in the start proof and the earlier zeroing of a move's source

The same command on 32 cores, with 3.5% steal. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| 947da77 | 1011 | 29 of 29 | 4,084,265 | 245 | 1,246 ms | 1,000 ms | 848 ms |

## Repeated after the longest chain in the start proof

The same command on 32 cores, with 3.0% steal. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| 33af8f7 | 1012 | 29 of 29 | 4,072,015 | 252 | 1,238 ms | 999 ms | 890 ms |

Reading the replay at that commit found two defects that no scenario detects. Synthetic logs reproduce both.

| Committed transactions, as compared head → new head | etcd's head | Reported head | Effect |
|---|---|---|---|
| none→1, 1→2, 3→4 (early, fails), 2→3, 3→4, 4→5, 5→6, 6→7 | 7 | 4 | The failed attempt resets the chain's length, so two current members wait for the third. Five of 11 scans of this run's logs reported an old head, which the replay of 947da77 did not. Fixed in 6a14594, which this run does not include |
| At the start of the scan: 11→12 (early, fails), 10→11, 12→13 (early, fails) | 11 | 13 | A log that ends there passes the proof without change 12. The replay of 947da77 has this defect too |

## Repeated after the fix of the chain's length

The same command on 32 cores, with 7.9% steal in the last five minutes. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| 6a14594 | 1013 | 29 of 29 | 4,133,328 | 243 | 1,209 ms | 1,000 ms | 891 ms |

A randomized test, which is not in the repository, compared the replay with a plain compare-and-swap model after every
record. Its logs had about 120 entries, with two transactions in flight, swaps, repetitions, delayed copies, campaigns,
deposed leaders, overwritten entries, snapshots, and early or late commit indexes.

| Scan | Result |
|---|---|
| From the start of the log | The true head in all 6,362,357 scans of 30,316 logs |
| From the middle, with ten applied transactions, at least one of them marked as committed. Copies arrive singly or in bursts of up to six | The true head in all 6,820,094 scans |
| The same, with one to nine applied transactions | Sometimes no head (after one), an older head (up to eight), a failed transaction's head (up to seven), or one beyond the true head (up to six). The second defect above thus remains |
| From the middle, with no applied transaction marked as committed | Usually no head. A failed first campaign, which compares an absent head, or a chain of failed transactions can be reported instead |
| From the middle, with bursts of copies of any length | A wrong head in 11% of the scans with ten applied transactions: a chain of copies that is longer than the real one is reported |

## Repeated after the fix of the chain's start

The same command on 32 cores, with 1.6% steal. No run was repeated.

| Commit | Seed | Scenarios passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|
| de30e68 | 1014 | 29 of 29 | 3,991,783 | 231 | 1,345 ms | 1,000 ms | 833 ms |

Reading the code shows that d1ef348, which this run includes, fixes the head beyond the true one: 10→11 now discards the
chain that the failed 11→12 began, so 12→13 extends no chain and that log reports no head instead of 13.

## Repeated with rings, the host agent and exit reports

A reader who wrote none of the product ran the scenarios at load factor 3, four to six at a time on 4 cores each, at a
load average of 18 to 98. Nothing failed or was inconclusive. d764a38 has the last product change.

| Commit | Seed | Transport | Runs passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest `unreachable` | Slowest failover |
|---|---|---|---|---|---|---|---|---|
| 65dd86b | 2101 | `auto` | 44 of 44 | 6,705,629 | 338 | 1,526 ms | 921 ms | 882 ms |
| 65dd86b | 2101 | `udp` | 44 of 44 | 6,743,633 | 342 | 1,726 ms | 911 ms | 966 ms |
| dc9e98c | 2101 | Each | 2 of 2: `firewall_reject` | 569,160 | 0 | | | |
| 279df68 | 2110 to 2117 | Alternating | 24 of 24: the three random scenarios | 6,218,311 | 318 | 1,356 ms | 251 ms | 890 ms |
| 279df68 | 2118 | `auto` | 1 of 1: `switch_exit` | 167,596 | 41 | 380 ms | | 370 ms |
| d764a38 | 2301 | `auto` | 45 of 45 | 6,906,292 | 302 | 1,527 ms | 939 ms | 870 ms |
| d764a38 | 2301 | `udp` | 45 of 45 | 6,981,038 | 298 | 1,508 ms | 912 ms | 812 ms |

- `firewall_reject` is new. The nodes logged refused connections, and no switch was declared down. No mutant has been run against it.
- In `switch_exit` with seed 2118, `lost` took up to 17 ms for one switch, 43 ms for six of eight, and 380 ms when the
  leader died too. The checker asserts only 2 s.
- The passes of `bystander_latency` are weak evidence, because p99 was 5 to 9 ms even between changes. Two more runs of
  seed 2301, one at a time, passed with 0.9 and 0.7 ms during changes, against 2.6 and 1.1 ms between them.
- No scenario detects [the timeout of the first capsule after a restart](crash-and-silence.md#evidence-of-a-crash),
  because `availability` exempts a switch until the fleet is ready. A loop of restarts reproduced it, and 279df68 fixes it.

## On separate machines

Three allocators and eight switches ran on VMs of 2 cores, at an MTU of 1,500 and a round trip of about 2 ms. Two more
hosts recorded at once at load factor 3, one through the host agent and one over plain UDP. A power loss discarded
unsynced writes. All 14 histories, with 11.2 million register operations, passed every check of answers.

For all but the last run, the fault times were then added to the histories, which enables the checks of time limits.
Those times are uncertain by about 0.2 s. `notice`, `availability` and `needless_loss` passed, and **`failover` failed in three runs**.

| Commit | Seeds | Loss, duplication, reordering | Faults | Slowest `lost` | Failover |
|---|---|---|---|---|---|
| cc16a4b | 2201, 2202 | 1%, 2%, 3% | None | | |
| cc16a4b | 2203, 2204 | 1%, 2%, 3% | Power loss of a switch, an allocator and all allocators; pauses; a partition; the agent killed and paused | 1,156 ms | Up to 999 ms |
| cc16a4b | 2205, 2206 | 4%, 5%, 10% | One-way partitions; clients cut off from four nodes; power loss of every node | | **1,304 ms** |
| d764a38 | 2207, 2208 | 4%, 5%, 10% | Power loss of a switch and all allocators; a pause; both kinds of partition; the agent killed | 1,412 ms | **1,185 and 1,643 ms** |
| d764a38 | 2209, 2210 | 1%, 2%, 3% | Power loss and pause of a switch; the agent killed | 1,132 ms | |
| d764a38 | 2211, 2212 | None | Four one-way partitions of the leader and a rack | | **1,093 to 1,201 ms**, and 1,981 ms after an injection that took 1 s |
| | The same run | 4%, 5%, 10% | Three pauses of the leader, and one of a follower | | 713, 978 and **1,214 ms** |
| d764a38 | 2213, 2214 | None | One switch receives nothing from other nodes for 15 s | About 5 s, as documented | |

The first three misses followed a one-way partition in which an allocator and two switches could send but not receive.
The run with seeds 2211 and 2212 separated the causes, and each suffices:

- Without packet loss, the successor was elected 0.75 to 0.81 s after the injection began, which itself took 0.2 s.
  The first list completed about 0.35 s later, probably because a new leader waits 200 ms for silent switches.
  Counted from the end of the injection, the four failovers took 0.89 to 1.00 s, so the limit has no margin.
- At 4% loss a list took up to 550 ms without any node fault, presumably from TCP's retransmission timeout of 200 ms.

[store-failover.md](store-failover.md#a-faulty-network) has the later fixes for both.

## Repeated for 0.2.0

Twelve VMs of 8 cores ran one scenario at a time each. The whole set ran twice: before and after the two fixes below.

| Commit | Seeds | Runs | Passed | Register operations | Lost epochs | Slowest `lost` notice | Slowest failover |
|---|---|---|---|---|---|---|---|
| d45630f | 3101 | Every scenario on both transports, load factor 3 | 97 of 98, 1 inconclusive | 15,249,159 | 713 | 1,622 ms | 806 ms |
| d45630f | 3110 to 3117 | The three random scenarios | **23 of 24** | 6,532,852 | 317 | **2,398 ms** | 875 ms |
| d45630f | 3120 | Six scenarios on both transports, load factor 20 | 12 of 12 | 10,612,070 | 103 | 1,186 ms | 275 ms |
| 9c6192e | 3101 | Every scenario on both transports, load factor 3 | 97 of 98, 1 inconclusive | 14,911,415 | 699 | 1,520 ms | 776 ms |
| 9c6192e | 3110 to 3117 | The three random scenarios | 24 of 24 | 6,568,482 | 350 | 1,718 ms | 859 ms |
| 9c6192e | 3120 | Six scenarios on both transports, load factor 20 | 12 of 12 | 11,466,793 | 105 | 1,174 ms | 229 ms |

Both inconclusive runs are `bystander_latency`, so this check does not establish P4's 1 ms. During changes p99 rose from 2.0 to
3.3 ms on `auto`, and at 9c6192e from 0.4 to 1.9 ms on `udp`. The echo's p99 was 1.0 and 0.4 ms.

| Finding | Cause | Change |
|---|---|---|
| Simulator seed 31131 aborted the leader. The other 476 seeds that ran passed | The timed retry of a growth ran in the tick that declared its switch down, before its allocation was marked lost | aa5cd4d marks the losses first. Seeds 31000 to 31479 pass |
| P5 failed in `random` with seed 3112 | A rack lost power, and 0.7 s later the leader was cut off for 0.47 s, too briefly to be replaced. That restarted the timeout of every switch | 9c6192e suspends the timeouts instead. The new test tries 52 offsets between the two faults: all take at most 1.9 s, and without the fix 23 take longer, up to 2,471 ms. The seed's second run took 1,175 ms, so it missed the interleaving and proves nothing |
| The tests of bounds changes, dirty tracking, ingress and at-most-once execution, the wire fuzzer and the simulated switches hardly reached a group any more | Since af2b53d a single capsule runs outside groups | 3fa4efe runs them on both paths |

The checker wrote both fixes, and none of the rest of the product.

**On separate machines.** The fleet and the two recorders were [as before](#on-separate-machines), on Linux 6.18 and 7.3. Each node
also sent a datagram every 10 ms, and the gaps dated the faults. All 8 checked histories, with 11.2 million register operations,
passed every check of answers. The six with fault times also passed `notice` and `needless_loss`. **Failover missed 1 s in every run.**

The faults were power losses and pauses of a switch and of allocators, one-way and two-way partitions of an allocator with a rack,
and a power loss of all allocators. The first two runs ended with a power loss of every node. The third had only one-way partitions.

| Commit | Seeds | Loss, duplication, reordering | Slowest `lost` | Failover after a pause or power loss | After a one-way partition of the leader |
|---|---|---|---|---|---|
| d45630f | 3201, 3202 | None | 1,219 ms | 543 to 766 ms | 803 and **1,810 ms** |
| d45630f | 3203, 3204 | 4%, 5%, 10% | 1,204 ms | Up to 915 ms, and **1,138 ms** | **1,159 and 1,202 ms** |
| d45630f | 3207, 3208 | None | | | 725, 794, 798 and **1,254 ms** |
| 9c6192e | 3209, 3210 | 1%, 2%, 3% | 1,193 ms | Under 1 s | **1,223 and 1,320 ms** |

- The slow failovers are not fixed, and their cause is unknown. In the 1,254 ms one the successor was elected after 1.07 s
  instead of 0.6 s. A second round of etcd's election would explain that, but etcd logs only warnings.
- The first two runs also reported `failover` after the two-way partition (1,135 and 1,842 ms). At that time each recorder
  passed 2^21 capsules and started no list for up to 1.1 s, presumably because it reallocated its history under the lock.
  Its stall monitor recorded nothing. The last run, at load factor 1, passed there.
- At 4% loss `availability` reported 318 and 1,596 capsules. Of those, 13 overlap that stall of the recorder. The others
  followed the power loss of every node, from which the fleet took about 5 s to recover. The fault times assumed 3 s.

## Not covered

The load is tens of thousands of capsules a second, because every one is stored. Faults at peak rate are
left to `capsule bench`, and the balancer and heavy hitters to their own models.
[history-gaps.md](history-gaps.md) has the faults that these runs missed.
