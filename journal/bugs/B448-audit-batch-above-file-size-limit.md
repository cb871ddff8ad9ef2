# B448: a batch of audit records above the file size limit

**Problem.** The writer joined all queued lines and wrote them whole. Under `ulimit -f`, a batch larger than the limit failed even in an
empty file. It was repeated forever, and the replica refused changes meanwhile. Found by reading; the new test then lost all 120 lines.

| Option | Verdict |
|---|---|
| Drop the batch | No: an acknowledged change needs its line |
| Split the text at line ends | One long line, up to about 100 KB of escaped JSON, still blocks the later ones |
| Write the lines that fit one file, and leave the `request` of a longer line empty | Chosen. Requests over 16 KiB were already left empty |

Each attempt reads the limit again, so a limit that is lowered during the retries is handled too. A limit below a line without its request,
at most a few KiB, counts as a failed disk.

**Also.** The command ignored SIGXFSZ, and `capsule exec` passed that on to its program, because ignored signals survive `exec`. It now
installs an empty handler, which does not. Nodes were not affected: `ChildProcess` resets every signal.

**Tests.** `AuditLogTest.WritesBatchesAndLinesThatExceedTheFileSizeLimit`, `ClusterCommandTest.ExecKeepsTheDefaultActionOfSigxfsz`.
