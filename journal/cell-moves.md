# Moving an allocation between cells

Two cells have separate leaders and separate compare-and-swap heads. An allocation must cross with
exactly one switch serving at any time, whichever leader or switch fails.

## Who decides

| Option | Verdict |
|---|---|
| One store transaction over both heads | Each leader's next write would fail, and the cells could never use separate stores |
| Two-phase commit with its own recovery rules | A second state machine for the same crash cases |
| The destination cell acts as a proxy for its switch | Chosen |

The destination cell reports one of five states: receiving, activated, cancelled, down or fenced. For a
move within a cell the leader derives the same five from its own session, so one decision table serves
both, and one test injects nine faults at every step of both kinds of move.

## What delayed messages could break

- **A refusal is not a cancellation.** Two copies of an offer can be refused and accepted in turn. If the
  refusal arrived second and counted as "cancelled", the source would resume while the destination
  activates. A refusal counts only while the source has not been told to send.
- **An old offer must not start the move again.** A record for each finished move would grow without
  bound. Each cell keeps one number for each other cell instead: the lowest ledger sequence that an offer
  may carry.
- **Lists of two cells are not simultaneous**, so a moving allocation can be in neither, and a watcher
  would take it for deleted. A list also names the allocations that its cell forwards.

## A retry ran twice

The first version left request results in the cell that produced them, and every request started at the
creating cell and followed the forwarding records. That is wrong once the path changes: after a move from
cell 2 back to cell 0, a retry stopped at cell 0 and never met its result. The first test of a round trip
failed on it. The commit now carries the allocation's last 256 results.

The same mistake had a second form, in one of 5,000 simulator seeds. A delete ran in another cell and its
answer was lost. By the time of the retry the forwarding records had been removed, so the creating cell
answered "does not exist". The message that removes a forwarding record now carries the results back.

## Quotas and rack groups

Enforcing either across cells needs shares that the cells trade, or a lock outside them. Both would make
one cell's failure block another. A tenant with a quota, and a rack group, stay in one cell instead, where
the check is exact. The cost is that they cannot outgrow that cell.
