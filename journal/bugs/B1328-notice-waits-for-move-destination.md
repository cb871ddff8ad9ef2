# B1328: a loss notice waits for the destination of a move (open)

**Found by** the tester of the [independent check](../independent-check.md#the-check-after-the-last-fixes), with seed 73005. A script repeated it in 2 of 2 runs.

**Symptom.** A switch loses power. A move of its allocation starts before the failure is declared, and the destination is then cut off.
The notice comes 2.4 to 2.6 s after the power loss, which breaks P5. Without the cut it takes 1.30 s.
In the recorded run, three clients got `unreachable` after 0.82 to 0.91 s. Their notice after 2.56 s was `deleted`, because a delete had been sent meanwhile.

**Cause.** `MoveCoordinator::AdvanceMove` declares no loss while the destination is `kReceiving`. For all that the leader knows, the handover has ended and the destination serves,
and no epoch may answer after its notice ([B143](B143-lost-epoch-in-partition.md)). The destination cannot answer the `MoveCancellation`, so the leader waits until it is fenced too.
That timeout starts at the second fault.

**No fix was tried.** It was found after the last change of the product. A fix needs proof, without the destination's answer, that it has not activated:

- The leader could hold back a move whose source has not answered since the request. That covers this trigger, and adds a round trip to each move. It leaves a source that fails just after that answer.
- For every case, the destination would have to activate only with the leader's permission, or stop serving when the source's lease ends unless the move is committed.
  Both change the handover protocol, and make a move depend on the leader during or just after its pause.

**Test.** `KnownIssueTest.ALossNoticeIsTimelyIfTheDestinationOfAMoveIsIsolated`, an expected failure in the simulated fleet. The notice takes 2.39 s there, and 1.30 s in its control without the cut.
