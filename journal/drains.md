# Drains and lost allocations in a full fleet

In a rolling upgrade 1 of 48 drains stalled, and 8 in an attempt with tighter rack constraints
([multi-host.md](multi-host.md)). A drain, like the placement of a lost allocation, took only a switch of
the same cell that already had room.

| Option | Why it is not enough alone |
|---|---|
| Move one neighbor, as a request may | A large allocation needs several small ones to leave |
| Move several neighbors within the cell | Tenants fill their home cell first, so a cell can be full in a fleet that is not |
| Offer the allocation to the other cells | Quotas, rack groups and rack constraints keep some in their cell, and the other cell's free memory may be scattered |
| One plan for the whole fleet | Needs every cell's state in one place, so one cell's failure would block the others. Not built |

The `Relocator` combines the first three, and lets neighbors leave the cell for an allocation that cannot.
`tests/allocator/relocation_test.cc` has a case for each step.

- **It plans a whole series of moves but starts only the first**, and then plans again. No plan is stored,
  so a new leader needs no recovery, and a request that takes the room costs only another step.
- **A switch is held while a neighbor leaves it, except for another cell.** Growths wait for a hold, and
  must not wait for a cell that has no leader.
- **A lost allocation has nothing to copy.** The destination cell grants blocks and tells its switch
  nothing until it owns the allocation, so the source cell can give up at any time.

`rolling_upgrade_test` drains, restarts and adds all 12 switches of three cells under traffic. At 70% and
85% full it finished in 14 and 10 s on a shared machine, cluster start included, with every counter intact.
With the earlier programs both runs stalled at the fifth switch, the first of a full cell.

## A drain that looked finished

The history check found this on real processes, and it was in the earlier code too. A move onto a switch
was undecided when its drain began. The switch's count covered only allocations that it was the primary
of, so it showed 0 while the switch held the only copy. A draining switch now counts every allocation
that has blocks on it.

## Left as it is

- **A tenant with a quota stays in its home cell**, which is 640 MiB with 64 switches. The alternatives in
  [cell-moves.md](cell-moves.md) still couple the cells' failures. Drains no longer depend on it, because
  other tenants' allocations leave instead.
- **Rebalancing stays within a cell.** It needs the other cells' packet rates, and nothing stalls without it.
- **An affinity group whose rack has no other room** blocks a drain. Moving its members one at a time would
  break the affinity meanwhile.
