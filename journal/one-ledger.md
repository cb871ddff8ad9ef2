# One ledger

## Problem

Each cell of about 64 switches had its own leader and ledger, all in one etcd. They shared the processes, the Raft log and the recovery, so they
were not independent. But whatever crossed a cell needed a protocol: moves with forwarding records, attempts and routes for each request, a
cancellation in every cell, home cells, a distributed count for each quota, claims for switch IDs, and merged lists. Those caused 66 of the first 437
recorded bugs, and 13 were open. Each fix left a narrower case: B49, B217, B290, B324 and B333 are five attempts at one sum.

## Options

| Option | Outcome |
|---|---|
| Joint transactions between cells, and escrow for quotas | Keeps routes, forwarding and the registry, and adds a protocol |
| Cells own their tenants | A pool of 64 switches refuses requests while others are empty, and a drain cannot leave it |
| One ledger; a cell is only a liveness group | Chosen. The cases no longer exist. Its risks are one thread, and a failover that pauses every change |

The last commit with the protocol between cells is the parent of "Keep the whole fleet in one ledger". [cell-moves.md](cell-moves.md) and
[cell-ledger.md](cell-ledger.md) describe it. This ends B146, B283, B301, B333, B356, B403 and B442 to B445.

## Details that mattered

- **The leader names no cell** in probes and `Configure`. A switch of 0.2.1 ignores a cell other than its own while it has contents, but obeys a message without one.
- **The default quota** was one switch in each cell. The leader multiplies it by the cells that have a switch. Multiplying in the front end was the first plan; replicas with different fleet files would then have disagreed.
- **A new cell of the fleet file** still registers itself, when a replica that has read it is elected. `switch add` accepts any cell at once.
- **Voters** were the lowest IDs in distinct racks. In one large ledger those are nine adjacent racks. They now come from nine ranges of racks and from different cells.
- **The limit of all specs** bounded a takeover, so it could not be multiplied by the cells. It grows by 1 MiB for each.

## What got worse

A fleet of two cells has five voters in the first. If that whole cell fails, the second gets new epochs but acknowledges no change until the operator
acts. No majority survives the loss of either half.

## Measurements

The gate was 60 us for each change, and **it is not met**. The protocol between cells was deleted before it, against the planned order.

`cell_core_bench --switches 2048 --allocations 50000 --changes-per-s 10000 --full-percent 68 --duration-s 2` fills 69% of the memory and refuses no
change. All runs are of a release build, on a machine that also ran tests.

| Run | Time for each change | Idle monitoring | Written for each change |
|---|---|---|---|
| One ledger | 88 us | 163 ms/s | 1,979 B |
| The same commit under `perf` | 121 us | | |
| With the liveness changes of the same day | 166 us | 132 ms/s | 1,993 B |

One run each cannot separate the load of the machine from a regression: compare the two commits on an idle machine first. In the first run a cold
takeover took 1.05 s (49 MiB, 61,713 keys), and a list without pages 239 ms. The profile shows no scan of switches. About 20% of it releases, grants
and decodes the blocks of layouts that did not change.

Two changes removed work in proportion to the fleet from each change. Placement reads an index of the switches by free memory. Usage is one log
value for each transaction; deleting 32 old log keys in each tick delayed loss notices, so a transaction deletes at most 4.
