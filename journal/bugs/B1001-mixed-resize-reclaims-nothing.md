# B1001: a resize that must move first was refused beside elastic surplus

**Found by** the author of [the planner](../one-planner.md), which caused it.

**Symptom.** A resize shrinks one table and grows another, and both sizes together fit no switch. It moved first only into free memory.

**Cause.** A goal had one size on another switch, and a plan ended with its placement.

**Fix.** A goal may name the current size as `interim_block_counts`. A switch then fits if the move at that size does, and the resize in place from the layout that this move gets.
The step records the stages of that layout. When the move starts, the plan turns into one for a resize in place, and keeps the rest of its room, also through a failover.
A move with both sizes is preferred wherever it needs no more surplus.

**Rejected.** Shrinking before the move needs no interim size, but a failed move would then refuse a resize that has already dropped rows.

**Tests.** `MixedResizeTest`. Its first test was the expected failure.
