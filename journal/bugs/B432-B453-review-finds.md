# Finds of the reviews of 0.3.0

This is the first evidence for each. All are fixed: B453 with B143, and the others as their own files describe.

| ID | Evidence | Lead |
|---|---|---|
| B438 | 128 threads, a store of 20 ms, a timeout of 0.3 s, and two cores shared with six busy loops and five fleets: 0 reads/s. Unstarved, 15 to 48 of 50 | The clients and the store shared one Python interpreter |
| B439 | Abseil's lock-cycle abort | A sibling of B412: a server's thread holds its mutex inside the store |
| B440 | After such a load, an addition returned 1 instead of 1,001 | A regression of U15. A load needs the snapshot's tables to compare |
| B448 | By reading | Split a batch at line boundaries |
| B452 | 1,251 faults in epoch 2 of two allocations, in one overloaded run with a failover of 5.3 s. That build also had unmerged changes of the store. Not compared with 4acd51a | Balancers no longer bypass a lost epoch, so a packet may reach a new epoch before its pool does |
| B453 | Not built | It belongs with the fix of B143 |
