# Merging the stored cells into one ledger

**Problem.** Stores and backups of release 0.2.1 have a ledger for each cell, at any step of a move between two of them. [One ledger](one-ledger.md)
deletes the protocol that would finish those moves.

**Options.**

| Option | Why not |
|---|---|
| Require a fleet at rest | A crash or a backup cannot be timed |
| Keep the old protocol for one release | That is the code that the redesign deletes |
| Merge in the loader, at each election | Every write would need to know which cell's keys it replaces |
| Write the result under a new prefix | A store of one cell, the usual case, would need a copy too. It now needs no write but the format |
| Merge a backup in memory, and a store in batches | Two paths. A restore now writes the backup as it is, and the ordinary merge follows |

**Design.** `MergeCells` is a pure function. Its result replaces cell 0, which is also one of its inputs. So the steps are: fence every head, save
cell 0 under another prefix, write the result, delete the inputs. Each step is the difference between the store and a function of records that it does not
change. It therefore needs no cursor, and any replica can resume it. The heads of the other cells stay, because a paused old allocator would create a
cell that has none.

**What a plain union would have got wrong.**

| Trap | Rule |
|---|---|
| The merged sequence hides a rollback of every cell but the busiest | Each switch's record gets its own cell's sequence as `cold_start_sequence` |
| Cells numbered generations by themselves, so a residency on a switch that has changed cells could become live again | It gets a generation that was never issued |
| A forwarding record holds blocks that are not zeroed yet | They join the owner's `revoked`, with an empty operation, whose end frees them |
| One cell has a refusal of a request, and another has dropped its later success | Failures up to the highest dropped time are dropped too, so the answer is `UNKNOWN` |
| The results of all cells exceed one ledger's limit, and the leader would delete the excess in one transaction | At most 8 MiB are kept |

**Accepted.** The first cold start needs a majority of all switches, not of each cell's voters. A rollback of a cell that is wholly silent is noticed when one
of its switches returns.

**Tests.** `tests/migration` resumes every 0.2.1 fixture after each transaction. `tests/faults/upgrade` opens them with real processes, and kills
real 0.2.1 allocators during moves between cells.
