# R11: a link continued after it had dropped bytes

**Found by** a review. A tester then injected `ENOBUFS`, and valid capsules completed as invalid or timed out. After a partial send, later bytes could complete a frame.

**Cause.** Every error of `send` but `EAGAIN` discarded the buffer, and relied on the next `recv` to fail.

**Fix.** After `ENOBUFS`, `ENOMEM` and `EINTR` the bytes stay. After any other error the link shuts its socket down, so no byte can follow. A tunnel keeps a segment until its socket has taken it.

**Tests.** `LinkTest.KeepsItsBytesWhenTheKernelLacksMemory` and `LinkTest.SendsNothingAfterTheBytesThatAnErrorHasDropped`.

**Cost.** None.
