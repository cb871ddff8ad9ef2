# Short rollbacks, and what a recovery brings back

## A rollback of less than 200 ms

Probes date the store to within 200 ms. A rollback of less is the likely kind, since it is what a write cache that
ignores fsync does in a power loss. `tests/allocator/rollback_test.cc` takes the last acknowledged change from every disk.
Reading the detector found three ways for that to go unnoticed:

| Cause | Now |
|---|---|
| No switch hears of a metadata update, a drain, a tenant change or the deletion of a lost allocation | The answer waits until one switch has reported the sequence |
| Each election during the cold start raised the sequence, past the lost one | The head keeps the sequence of the cold start |
| The one switch that knew was silent. The others confirmed the store, which then overtook it | Its record keeps that sequence, and it gets no `Configure`, until it has answered |

| Who must know before the answer | Verdict |
|---|---|
| More than half of the switches | The only rule under which no old record is ever served, because it meets every confirming half. It wakes 25 of 48 switches for each change, against P4 |
| One switch, by an extra probe | The liveness thread keeps one probe for each sender, so tenants' changes would displace the probes that keep a switch alive |
| **One switch, by an empty `Configure`** | Chosen. Creates, resizes, moves and most deletions already wait for their own switch, and pay nothing |

The leader asks one switch, and all of them after a tick. If none answers, it acknowledges the change anyway: otherwise
an operator could not revoke a credential, or remove a dead switch, while the switches are down.

## What no rule can notice

Take two runs. In one, a change is acknowledged, then every disk goes back to before it and every process that knew of it
restarts. In the other, the same processes lose power just before the request arrives. Afterwards every node has the same
disk and the same memory in both runs, so it acts the same. The second run is an ordinary power loss, after which the fleet
must resume. So it resumes in the first run too. Only more durable state separates the two:

| State | Verdict |
|---|---|
| A file on each switch | One more replica of the head, with an fsync before each answer. Whatever rolls back most disks can roll back those too. More allocators give the same protection and keep the data as well |
| The clients' records | Untrusted: any tenant could halt the fleet. With a MAC they would be evidence, but only of that tenant's changes, and only if it calls |
| The operator confirms each start | The operator has no evidence either, and every power loss would need a person |

## Credentials after a restore

A restore used to keep credentials, on the grounds that locking out 700 tenants makes a backup of little use. But a
credential is revoked because it leaked, and the operator could rotate it again only after the recovery had made it valid.

| Option | Verdict |
|---|---|
| Keep them, and warn | Unsafe by default |
| Keep those for which the switches know of no rotation | Wrong once the switches have restarted |
| **Revoke all** | Chosen. One command writes the new profiles, and `--keep-credentials` is the old behaviour |

Tenants lose every word of memory and every token in a recovery, so they have work to do in any case.

## Tenants after a restore

Revoking was not enough. The recovery brought back deleted tenants, lifted suspensions and forgot new tenants, and the
command that writes profiles would have given a deleted tenant a valid credential.

| Option | Verdict |
|---|---|
| Refuse tenant lists until the operator has reviewed them | `capsule recover` already is that consent, and the list would be no more right |
| Replay the audit logs | They are on the disks that were lost |
| **Send each changed record to some switches, and take the newest at a recovery** | Chosen |

A switch keeps the entries as bytes with a MAC, so a compromised switch cannot add a tenant. Twelve switches get them, since
1,000 would turn 700 creations into 700,000 messages. Entries are ordered by a time, because revisions repeat after a
rollback. A tenant that the store has never seen gets a new ID: the reservation of its old one is lost too, and two tenants
with one ID would share their allocations. For the same reason a replica now drops its reserved IDs during a halt.

Replaying 700 tenants one at a time outlasted the client's 10 s. With 64 at a time the recovery took 2.0 s, and writing their
profiles 10.5 s. These are single runs on a busy machine, which was about twice as busy during the first.

Restarted switches are not refilled, so this narrows the loss and does not end it. That is why safety rests on the revocation.
