# B103: Handover datagrams over 1,248 bytes were discarded

**Found** by the independent tester of the switch. A busy allocation paused until the same words came by TCP.

**Cause.** `Pipeline::Submit` counted every oversized datagram as malformed.

**Fix.** It passes them to the handler of unreadable datagrams, which recognizes a handover.

**Test.** `AtMostOnceTest.HandoverDatagramMayExceedTheLimit`. It failed without the fix. The script
`large_handover_datagram_discarded` exits with 0, and so does its control.

The script depends on timing. In 6 of 11 later runs on loaded cores it counted 1 to 3 of 6 moves as discarded, and its control had
failed in 3 of 7 runs before the fix. A late datagram is the likely cause, which was not confirmed.

**Cost.** None.
