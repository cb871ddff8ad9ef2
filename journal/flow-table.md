# The load balancer's flow table

## Problem

A capsule passes the ways in order and cannot go back. It must decide whether to take a free row of the
first way before it knows whether its flow is pinned in the second. If it takes the row, the flow has two
backends. A single row has the same cycle: its hash precedes its deadline, but a takeover depends on the
deadline and a refresh depends on the hash.

## Options

- **Claimed way.** The first word holds a coarse deadline above half of the hash, and one `claim` refreshes
  it or takes it over. Exact within one way, but blind to later ways.
- **Guarded way.** A word before the row holds the latest deadline of every flow that passed, pinned there
  or not. If it has expired, no live flow of this row is in a later way, so the takeover is safe. But
  flows that pass keep a dead owner's row occupied.
- A sweeper that frees expired rows was not built: it frees a row of the first way while flows that
  overflowed from it are live, so it needs the guard as well.

`build/bin/flow-table-study` (bench/service_policies) models them at equal memory. Flows arrive at random,
live for a mean of four timeouts and send two packets in each. Load is live flows for each row. Each cell
is unpinned packets / live flows that were pinned a second time.

| Ways | Load 0.05 | 0.1 | 0.25 | 1 | 4 |
|---|---|---|---|---|---|
| claimed | 3.3% / 0 | 6.7% / 0 | 15.7% / 0 | 44.5% / 0 | 79.1% / 0 |
| claimed, claimed | 0.3% / 5.1% | 1.3% / 9.1% | 6.5% / 15.6% | 37.6% / 14.8% | 78.8% / 3.0% |
| guarded, guarded | 1.4% / 0 | 5.5% / 0 | 23.4% / 0 | 80.2% / 0 | 99.4% / 0 |
| guarded, claimed | 0.8% / 0 | 3.0% / 0 | 13.7% / 0 | 57.2% / 0 | 88.8% / 0 |
| guarded x 2, claimed | 0.2% / 0 | 1.5% / 0 | 11.9% / 0 | 67.7% / 0 | 92.3% / 0 |

Two claimed ways, the obvious design, pin up to one live flow in six a second time. Guarded ways alone
collapse under overload, because no row is ever idle.

## Choice

Guarded, then claimed. It has a half to a quarter of the unpinned packets of one claimed way at loads up
to 0.1, where a table should run. The single way is better at loads 1 and 4, and we had expected two ways
to win everywhere. A third way gains only at low load and costs two more accesses for each unpinned packet.

The guards are a `sketch` table, because a split must copy a guard and a merge must keep the later one. They
are resized apart from their rows, so for a moment a guard may cover only part of a row's flows. The
program compares the two row counts before a takeover.

## Independent hashes

Both ways had the same row count and the same hash, so flows that collided in the first collided in the
second. The same model, unpinned packets only; none of these pins a live flow twice:

| Ways | Load 0.05 | 0.1 | 0.25 | 0.5 | 1 | 4 |
|---|---|---|---|---|---|---|
| guarded, claimed, one hash | 0.84% | 3.02% | 13.7% | 32.4% | 57.2% | 88.8% |
| **guarded, claimed** | 0.14% | 0.74% | 6.9% | 25.0% | 54.0% | 88.8% |
| guarded 1/3, claimed 2/3 | 0.14% | 0.82% | 7.4% | 25.0% | 51.2% | 85.4% |
| guarded 2/3, claimed 1/3 | 0.10% | 0.48% | 5.2% | 22.8% | 55.9% | 92.2% |
| guarded x 2, claimed | 0.00% | 0.03% | 2.4% | 26.0% | 66.0% | 92.3% |
| guarded x 3, claimed | 0.00% | 0.00% | 1.9% | 34.4% | 73.2% | 94.1% |
| claimed x 2, migrating | 0.03% | 0.28% | 2.8% | 12.3% | 33.6% | 78.5% |
| claimed x 4, migrating | 0.00% | 0.00% | 0.02% | 3.0% | 26.6% | 78.4% |

The second row was adopted. It is no worse at any load and costs one shift, only for packets that reach the
second way. With the real program, 4,096 flows in 16,384 rows and no expiry, unpinned flows fell from 135 to
45. More guarded ways win below load 0.5 and lose above it, and each takes four more of the 20 stages.

The migrating design is the best, and was only modelled. All claim words come first and the entries follow in
reverse order, so a flow that takes an earlier row reads its backend from the later way before it writes it.
But a row's claim and its entry are then in different tables, which a shrink merges at different times while
packets arrive. They can keep different flows, and a flow would lose its backend without being reported. It
needs tables that are resized together, which the switch does not offer.

## Removing a backend

"Replace the backend if it is dead" is the same cycle again. So the pool's owner scans the rows and
clears that backend, and the packet path reads the backend with `cas 0 -> choice`, which costs no more
than a read. A scan that sees two layouts starts again.

## Pool updates: three bugs

Slots are written with `fetch_max` under a generation, so a delayed capsule of an old update is harmless.
To save a block, the counter of generations was first kept in slot 0:

1. A duplicate of the update's first capsule raised the counter, and the scan took that for a newer update
   and aborted. The test with duplicated datagrams found it.
2. From the second update on, the generation written to slot 0 only equalled the counter, so the slot kept
   the higher of its old and new backends. `capsule bench` found one new flow in 1,024 outside the pool.
3. After that fix, a late duplicate could still lift the counter above the write. Found by reading.

The counter now has its own row, and a test checks every slot under 90% duplication.
