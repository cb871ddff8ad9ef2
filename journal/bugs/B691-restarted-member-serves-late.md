# B691: a leader's crash just after another allocator's restart stalls tenants for 5 s

**Found** twice by [the independent check](../independent-check.md), on starved cores. The leader was killed 0.4 s and 1.0 s after another allocator had started its
etcd member. The ledger had a new leader within 0.6 s in the second run, and the operator's watch reported a later switch crash at once. But tenants'
changes took up to 7 s, and their `lost` notices up to 3.7 s. They got `unreachable` within 1 s.

**Cause.** An etcd member serves clients only after it has committed a record about itself. If the etcd leader dies with that proposal, the member
repeats it after about 5 s, and logs `failed to publish local member to cluster through raft`. Six aimed kills gave that line once. Meanwhile the member votes, so
the ledger commits. A read needs two members that answer, which holds the tenants' calls and watches.

**Options.**

| Option | Verdict |
|---|---|
| Restart the member | It ends the quorum, and a start without one needs every allocator |
| Read through gRPC on the peer port | With TLS, etcd 3.4 does not answer there |
| Send loss notices without a check of the credential | Calls and new watches would still wait |
| Accept one member's answer | A damaged member could revive a revoked credential |
| **Compare the hashes of both databases** | Chosen. The peer port gives them before a member serves clients |

**Fix.** A read that no second member has confirmed after 50 ms is confirmed by equal hashes at its revision. Only a voter counts, and only while its allocator says that it does not serve.

**Cost.** Each hash reads a whole database and delays that member's writes meanwhile. It was timed only with small databases.

**Tests.** `test_member_that_votes_but_serves_no_client_does_not_delay_the_notice` and `test_member_that_serves_no_client_confirms_no_damaged_record`.
