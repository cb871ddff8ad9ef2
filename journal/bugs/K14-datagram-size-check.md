# K14: A size check allowed 24 bytes too many

**Found** by reading. No caller reached the overflow.

**Cause.** `StartDatagram` checked the records without the sender record.

**Fix.** It checks their sum.

**Test.** `SendBufferDeathTest.SizeLimitCountsTheSenderRecord`. It failed without the fix.

**Cost.** None.
