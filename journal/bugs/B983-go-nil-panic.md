# B983: a Go store's panic with nil counted as a success

**Found** by the tester of the operations: a write was acknowledged but not applied, and a read reported an absent key.

**Cause.** Before Go 1.21, `recover` stops such a panic and returns nil.

**Fix.** One function makes every call of a store, and reports an error unless the call has returned.

**Test.** `TestPanicWithNilFailsTheRequest`.
