# B1043: the children of callbacks and stores ignored SIGTERM

**Found** by a tester of the fix of B870. A process that `on_notice` or a store had started survived `terminate()`. In 0.3.0 it ended.

**Cause.** The library's threads blocked every signal while they ran the program's code, and a child inherits its parent thread's mask.

**Fix.** `ProgramSignalScope` encloses notice callbacks, the callbacks of the RPC thread, and the methods and destructors of stores. See [signal-masks.md](../signal-masks.md), which has the cost, and the part of B870 that this reopens.

**Tests.** `SignalMaskTest`, `CallbacksOnTheRpcThreadHaveTheSignalMaskOfTheProgram`, and the two tests of children in `test_host_process.py`.
