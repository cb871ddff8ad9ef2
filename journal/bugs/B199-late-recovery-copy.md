# B199: a copy of a recovery overwrote later tenant changes

**Found.** The independent tester of the operator's tools. A suspension, a quota and a credential, acknowledged just after
`capsule recover`, were gone 2 s later. With 16,000 tenants the command timed out.

**Cause.** The client hedges a slow call to every replica. Each copy checked for a halt once, and then rewrote the records
that it had read, in batches that only the first key guarded. A conflict ended a copy, whose retry began again.

**Fix.** Each write of the revocation compares every record that it replaces, and the stored record of the halted cell. The
replay of tenant changes had the same gap, and compares that record too. After a conflict a copy reads again, and skips the
records whose nonce has changed since its first read. The replay reads no record singly that is already current.

The other steps, by reading: a cell ignores a halt or a recovery that is older than its last recovery, and a late
reservation only skips tenant IDs.

**Test.** Both tests of `TenantDirectoryRecoveryTest` fail with the comparisons taken out. The tester's script lost no change
in 8 rounds with 700 tenants and 2 with 16,000.

**Cost.** A revocation sends each record twice.
