# The deterministic simulator

## Problem

The scripted scenarios of the allocator each inject one fault at a chosen step. All 74 passed, and so
did real clusters under fault workloads. Neither reaches the combinations that nobody thought of, and
a failure on a real cluster cannot be replayed.

## Options

| Option | Cost | Outcome |
|---|---|---|
| A second harness, written for the simulator | Duplicates the wiring of cells, store and switches | Rejected |
| The scenario harness (`TestFleet`), plus per-node clocks and hooks for link and store delays | About 60 lines; the scenarios run unchanged | Chosen |
| Include the client library | It owns sockets and threads | Left to the history check |

In place of the library, the checker is a client that no partition stops: it sends each capsule, for
the current or an earlier epoch, to every running switch at the same instant. A real client would hide
a superseded switch by no longer sending to it.

Three fault profiles exist because the strongest checks need mild faults. Only when no switch fails can
a run assert that nothing is lost, and only with one crash at a time can it assert the 2 s notice.

A seed is 20 s of faults and at least 9 s of convergence in steps of 1 ms. It takes about 0.4 s of CPU,
and makes a few hundred changes and about 25,000 checked accesses.

## What it found

The first 64 seeds passed. The next 2,500 had 20 failures, with two causes in the allocator:

| Symptom | Seeds | Cause | Fix |
|---|---|---|---|
| An acknowledged allocation is `NOT_FOUND` (P2) | 10 | A create was acknowledged before its completion was committed, to save a transaction. A successor saw it as still in progress, and failed it when the switch restarted | A create is acknowledged after that commit |
| The leader aborts in the planner | 10 | The allocations of a failed switch were marked lost one by one, and a growth that waited for a neighbor resumed in between | Mark them all first |

Each occurs in 0.4% of seeds, so the 48 seeds of the test suite are a regression test, not a search.
Run a few thousand after a protocol change.

Later sweeps found two more. A retried delete got `NOT_FOUND` once the forwarding records of a moved
allocation were gone. And in 1 of 3,000 seeds a tenant heard nothing after a crash: it had deleted the
allocation 1 ms before the switch and the leader died, and the deletion was committed but never
broadcast. The first reaction was to blame the checker, since a real replica lists the cell again after
an election, and to exempt any allocation that was gone from the store. An independent review showed
that this was weaker: it also exempts a record that vanishes without a request. The original check was
restored, and a new leader announces such deletions. After all four fixes, 5,000 seeds passed.

What it missed: the history check found notices just over 2 s when the leader dies about 0.6 s after a
switch. The crash profile killed both at the same instant, which is not the worst case. It now draws
the leader's fault from the following second.

## Can the checkers fail?

`scripts/check_safeguards.py` removes one safeguard at a time. The first run:

| Removed | First seed that notices | Report |
|---|---|---|
| Zeroing | 0 | A new allocation reads another's word |
| The lease check | 3 | An old epoch answers after its successor |
| The wait for the lease to expire | 14 | The same |
| The switch's term and sequence check | 3 | An acknowledged word reads as zero |
| The store's comparison | 0 | Two leaders grant the same block |
| Publishing the seal | 0 | Both ends of a move serve |

The version latch is checked by the pipeline's own test, because the simulator drains the pipeline
between jobs. The first seal mutation removed the sealed state itself. The move then never ended and
the run hung instead of failing, which is why the script has a timeout.
