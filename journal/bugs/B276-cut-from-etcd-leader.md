# B276: an allocator that is cut off from only the etcd leader fails its calls

**Found by** the independent reviewer of the store's fixes. Tenant calls on that allocator failed before B126's fix too. Since then a get fails as well.
The libraries and the command line move on to another allocator.

**Cause.** There are two, and each fails a call by itself:

| Cut | etcd leader | `GetTenant` |
|---|---|---|
| Only the etcd ports | Unchanged | Times out. The own member gets no entries, and a read needs two members |
| Only the etcd ports | Moved to the third member | Succeeds |
| All ports | Moved to the third member | Times out. The same allocator leads the cell, and no replica relays a request to it |

**Attempt.** Moving the etcd leadership to the member that both reach, by hand, gave the last two rows. It is not enough, and
a replica that leads every cell takes that leadership back. A fix also has to move each cell to the third replica, or to relay
requests and changes through it. Neither was written.

**Fix.** The replica that reaches both others [takes both leaderships](../leader-judge.md), after about 1 s. A member without a leader reports which other members do not answer, which covers a cut of only etcd's ports.
That also fixes L15, in which the ledger's leader is the one that is cut off from etcd's.

**Tests.** `test_allocator_that_is_cut_off_from_only_the_etcd_leader_serves` and `test_every_allocator_serves_while_the_leader_is_cut_off_from_the_etcd_leader`.
