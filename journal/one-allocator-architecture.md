# One allocator architecture

## Problem

A fleet of one cell ran differently from any other: the cell and the store client shared the bus's thread, the ledger kept
two transactions in flight, and etcd had two processors instead of four. Each had been chosen on a busy machine, and
[together they showed no gain at p99](resize-tail.md#the-commit). Most tests run one cell, so they missed the code that large
fleets use.

## Measurements

`control_bench --rate R` with 48 switches and 700 tenants on an idle 32-vCPU VM. The variants alternate, three runs of 3 or
4 s each. Resize latency in ms, as the median and the range. At 40/s a p99 is the second longest of 120 calls.

| Variant | 40/s, p50 | 40/s, p99 | 400/s, p50 | 400/s, p99 | 2,000/s, p50 | 2,000/s, p99 |
|---|---|---|---|---|---|---|
| The single cell's own | 3.1 (2.4-3.6) | 4.9 (3.4-6.1) | 2.2 (2.0-2.7) | 5.0 (4.5-5.4) | 3.9 (3.4-4.2) | 7.8 (6.7-8.7) |
| Only with separate threads | 3.0 (2.7-3.7) | 4.4 (4.4-4.7) | 2.4 (2.3-3.0) | 5.2 (4.9-6.1) | | |
| Only with one transaction | 3.2 (2.9-3.4) | 5.2 (4.7-5.6) | 2.2 (2.2-2.6) | 5.2 (4.3-6.6) | | |
| Only with four processors | 2.9 (2.8-3.5) | 4.6 (3.9-4.8) | 2.5 (2.3-2.5) | 5.0 (4.9-5.0) | | |
| **All three, as with several cells** | 3.3 (3.2-3.6) | 5.1 (4.9-5.4) | 2.8 (2.4-3.0) | 5.3 (4.8-6.1) | 5.2 (4.2-5.2) | 9.7 (8.5-10.1) |

In [a storm of 500 changes/s](resize-storms.md) the p99 was 23.8 ms (20.8-26.8) before and 24.3 ms (23.4-32.5) after.

## Choice

No mechanism shows a gain by itself. Together they save about 1 ms at the median at 2,000 changes/s, and at p99 the ranges overlap
at every rate. All three are gone, with the ledger's handling of swapped transactions and its part of `fencing.pml`.

Moving the etcd leader was on in every variant. It stays, on its earlier measurement, for any replica that leads every cell.
