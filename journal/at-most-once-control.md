# Late copies of control calls

A client sends a call to a second replica after 400 ms of silence. The first replica keeps its copy, and
delivers it when its partition heals. Three separate defences each forgot too early:

| Call | Defence | What a late copy did |
|---|---|---|
| Clear, load | The last 256 IDs of the allocation | After 300 snapshots with clear, it erased an acknowledged increment |
| `PutTenant` | The last 8 IDs of the tenant | Brought back an old quota |
| `DeleteTenant`, `RecoverFleet` | No ID | Deleted the next tenant of that name. By reading: recovered a cell twice |
| Changes of a cell | [An age in a header](request-retry-window.md) | Ran again if the user repeated the ID, or if wall clocks differed |

The CLI also built `tenant update` from a list and a put, so two commands overwrote each other.

## Options

| Option | Verdict |
|---|---|
| Larger windows | Moves the failure |
| Cancel the server's work when the client ends the RPC | The copy may already be in a socket buffer |
| Client sessions with sequence numbers and a low-water mark | Each cell, allocation and tenant needs a session table. Evicting from it has the same problem, and a user's own ID has no sequence number |
| The store's revision when the call was first issued | Exact, but each call needs a recent revision, and `GenerateRequestId()` has no connection from which to get one |
| A time in the ID, compared with the server's clock | Safety depends on clocks |
| A time in the ID, compared only with the times of dropped requests | Chosen |

All copies carry one time, and the place where the request takes effect knows the highest time that it has
forgotten. So safety needs no clock at all. Clocks only decide whether a new request is refused needlessly,
and three things prevent that:

- The library takes the time from the fleet, which costs one round trip before a client's first change.
- A time more than 1 s ahead is not accepted. Otherwise one tenant could raise the mark for everyone. That
  answer is `UNAVAILABLE`, because the same copy becomes acceptable later.
- The fleet's clock is the maximum over the allocators and is kept in the store. With plain wall clocks, one
  allocator that was a year ahead for a minute would have left marks that refuse every call for a year.

Switches and tenant records drop the request with the lowest time, not the one that ran first. A new request
is then refused only if 1,024 (or 64) newer ones have overtaken it. The operator's 1,100 concurrent loads did that to
each other in about a third of the runs on a busy machine, because the switch queues 16 and the rest were repeated in random
order. They now wait their turn at the replica, after the lookup of the allocation. Queueing before the lookup was a wrong
guess: each lookup waits for a commit, so 15 of 24 runs on a starved machine timed out. After it, none of 24 failed.

## IDs without a time

`--request-id r1` cannot be recognized as old. It can be refused outright, which breaks documented use; be
forgotten, which runs it again; or be remembered. We remember the time of its first use, in 18 bytes, and
limit each caller to 32 buckets of 512. Rewriting a bucket is one guarded write, and a tenant's buckets are
deleted in the transaction that deletes the tenant.

## Refusals are results too

"Never after a definite result" also covers errors. Reading every path that returns one found these:

| Refusal | How a late copy ran | Now |
|---|---|---|
| The tenant exists, does not exist, or holds allocations | The state changed | Stored in the tenant's record |
| A load of the wrong shape | After a resize | Stored in the switch's history |
| The replica knows no such tenant or switch | After it was added | The replica cancels the ID in every cell before it answers |
| The home cell is full and the tenant has a quota | The quota was lifted, so the copy tried other cells | The stored refusal says whether other cells follow |
| Revoked credential | Another replica had accepted it earlier | The library reports `UNKNOWN` if it has sent another copy |

A tenant name also keeps its home cell when it is created again, since an operator's late create would
otherwise start in a cell that has no result for it.

A second reading found two more:

| Refusal | How a late copy ran | Now | Rejected |
|---|---|---|---|
| A clear or load names an allocation or epoch that does not exist yet | After it began. Both numbers are sequential | The cell stores the refusal in the step that looks up the allocation | Cancelling after the lookup, which another copy can overtake. `UNKNOWN` for every mistyped ID |
| The store is halted | After the recovery | Nothing can be stored, so a trailer says so, and the library reports `UNKNOWN` if another copy may exist | `UNAVAILABLE`, with which every call waits for its timeout to learn of the halt |

Counting every attempt as a copy would have made most halts `UNKNOWN`, since they follow a restart. So an attempt
that sent no byte, or that a replica discarded, does not count.

## Snapshots of clears

A snapshot with clear returns the only copy of the counts. The switch kept the last one of each allocation, so a
move or another clear between a lost answer and its retry lost them. It was also unbounded: by reading, a tenant
could clear 10 MiB, shrink the allocation to one block, and repeat that for each block of its quota. One store for
the switch now has limits in time and bytes, and a move carries what has not expired. Keeping only a count of
snapshots would have bounded neither memory nor the cost of every later move.

## Evicted keys

A stored result had the number of evicted rows but no keys, so a retry succeeded with an empty list. The library retries
by itself, so a program could not tell when to expect that.

| Option | Verdict |
|---|---|
| Store every list | Up to 512 KiB in the transaction of an unrelated change, and 8 GiB in 16,384 pages |
| A flag for an incomplete list | Programs that do not read it stay wrong |
| **The same list, or `UNKNOWN`** | Chosen. It is the rule for every other dropped result |

Up to 128 keys, half a page, are stored and survive a failover. The leader keeps longer lists in 32 MiB of memory. A leader
that dies before it stores the result leaves the list on the switch, where its successor reads it. So `UNKNOWN` needs a
lost answer and then a failover, or 4 million newer keys.

## The default tenant

An operator's create makes the tenant `default` if it is missing. Only the create that made it left an entry in the
tenant's record. A late copy of any other one, and any `CancelRequest`, made the tenant again after its deletion.

| Option | Verdict |
|---|---|
| Enter every create in the tenant's record | One more write for each create, all on one key, and `UNKNOWN` past 64 concurrent ones |
| Compare the request's time with the deletion's | Wrong within the 1 s by which a time may lead, and for an ID that was made in advance |
| Never make a deleted `default` again | Exact, but it breaks scripts that delete every tenant between runs |
| **Ask the cells for an earlier result first** | Chosen. It costs 0.3 s, and only the first create after a deletion |

Two races remain after the question, and each has a guard. The tenant may be made, used and deleted again, so the
creation compares the record's revision. The first copy may reach the cell later than the question, so a copy that finds
its tenant deleted when it is about to answer enters itself in the record.

## Updates that stopped halfway

A tenant update is atomic in the tenant's record, but allocations have a copy of the policy, which the call then sent to the
cells. Rereading that path found two faults:

| Fault | Now | Rejected |
|---|---|---|
| If the replica died in between, `tenant show` said `suspended` while the tenant's capsules ran, until the next update | The leader of each cell sends it the changed records once a second, and all updated ones in each new term | One transaction over the record and every cell, which would bypass the cells' leaders |
| The call returned at the cell's commit, so a capsule sent after `tenant suspend` could run | It waits for the switches that answer | Waiting for silent ones too, which would keep a credential rotation from returning |

## Stale reads of tenants

etcd 3.4.23 can answer a linearizable read with old data after a pause (etcd issue 20418), which would let a
replica accept a revoked credential. The tenant directory now adds an empty nested transaction to each read,
so that etcd orders it in the Raft log like a write. That is 20 more log entries a second for three replicas.
These reads have their own batch, so no commit of a cell waits for one.
