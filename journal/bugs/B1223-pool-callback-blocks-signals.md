# B1223: the callback of StorePoolAsync had every signal blocked

**Found by** a tester of the clients.

**Symptom.** A child process of that callback ignored SIGTERM.

**Cause.** The library's own callback called the program's without a `ProgramSignalScope`. The other uses of `LibraryCallback` were read again.

**Fix.** `StorePoolAsync` wraps the program's callback, as the calls of a `Client` do.

**Test.** `ServicesClusterTest.CallbackOfAStoredPoolHasTheSignalMaskOfTheProgram`.
