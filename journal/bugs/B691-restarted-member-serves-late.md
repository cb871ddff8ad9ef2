# B691: a leader's crash just after another allocator's restart stalls tenants for 5 s

**Found** twice by [the independent check](../independent-check.md), on starved cores. The leader was killed 0.4 s and 1.0 s after another allocator had started its
etcd member. The ledger had a new leader within 0.6 s in the second run, and the operator's watch reported a later switch crash at once. But tenants'
changes took up to 7 s, and their `lost` notices up to 3.7 s. They got `unreachable` within 1 s.

**Cause.** An etcd member serves clients only after it has committed a record about itself. If the etcd leader dies with that proposal, the member
repeats it after about 5 s, and logs `failed to publish local member to cluster through raft`. Six aimed kills gave that line once. Meanwhile the member votes, so
the ledger commits. A read needs two members that answer, which probably is what holds the tenants' calls and watches.

**Not fixed.** Restarting the member would end the quorum, and a start without one needs every allocator. A rolling restart that waits for `/readyz` avoids it.
