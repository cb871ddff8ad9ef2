# J1, L1, R13: kernel features were used without a probe

**Found by** reviews of the journal, the tests and the code. The tester of the ledger showed L1: under another seccomp supervisor, a lagging voter installed a damaged database.

**Cause.** A refused seccomp filter gave only a warning. On Linux 5.0 to 5.4 the filter installs, but the answer that continues a `rename` fails, and etcd hung.
Before Linux 5.8 an eventfd refuses `RWF_NOWAIT`, so a lane was granted that could wake no tenant.

| Another way to block the copy | Verdict, from reading |
|---|---|
| A filter without a listener that fails every `rename` | etcd renames each new segment of its log too |
| A read-only `snap/` directory, or Landlock | etcd creates and removes its own snapshots there |
| A proxy on the peer port | TLS twice on the path of every commit, as in [B264](B264-empty-member-copies-damaged-database.md) |

**Fix.** An allocator intercepts and continues one `rename` of its own at its start, and exits if that fails. No member starts without its filter, except the only one
of a store, which gets no copy. `CreateDoorbell` tries the read once, and without it no lane is granted, so capsules use UDP.

**Test.** `tests/faults/store/test_seccomp.py` and `DoorbellTest.IsNotCreatedIfTheKernelCannotWakeATenant`.

**Cost.** Under gVisor or another seccomp supervisor, a fleet needs an external etcd or a single allocator. Each new lane costs one more system call.
