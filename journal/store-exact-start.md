# Starting the store only on exact evidence

## Problem

Fault scripts against real processes lost acknowledged records under default settings:

| Steps | Result |
|---|---|
| Stop C, rotate a credential, stop A and B, wipe B, start B and C | The revoked credential worked. No switch hears of a tenant record, so their sequences "proved" C current |
| The same with a create, and its switch restarted | The allocation vanished. A had not rejoined 50 s after its return |
| Roll back every disk, and start while the switches are unreachable for 3 s | No halt. The leader gave the switches 100 ms, and its own elections then raised the term and sequence past theirs |
| Wipe every disk | The cell halted, but tenant lists and credentials came from the empty store |
| Hold etcd's peer port for 0.8 s, or export `ETCD_NAME` | Any exit before the first read counted as a bad directory, so a healthy voter was removed |

## When a member starts

| Option | Verdict |
|---|---|
| Keep the switches as evidence, and send them a tenant version too | A write is acknowledged before any switch has to know of it. Making it exact puts a majority of switches into every commit |
| Trust a directory whose allocator has run all along | Covers only a crash of etcd alone, on two members at once |
| **The others commit a write without it, or every member reports its log** | Chosen. Two of three now wait for the third after a lost quorum. The replay of transactions in the log reader, 100 lines with a history of three faults, is gone |

The reader now checks each record's CRC-32C, because one flipped bit in a term would make any log the newest.
Debian's Abseil has no CRC-32C, and zlib has the other polynomial, so it is a 256-entry table. To pay for it, the
reader skips the older segment when the newest has an entry.

`--trust-data-directory` used to skip every check. It now only waives the absent members, so the newest of the
remaining logs still goes first. An absent member's log may contradict what the others commit afterwards, under the
same Raft term, which Raft cannot repair. It is therefore removed from the cluster, and returns as a learner.

## When a directory is replaced

| Option | Verdict |
|---|---|
| By exit code | 1 is a port in use or a bad log. 2 is a bad flag or a panic |
| Try a scratch directory on the same ports as a control | Clients could reach an empty store |
| Replace it if etcd got as far as binding its sockets | A missing permission also fails after that |
| **Only on a CRC failure, a removed member ID, or a fatal message that names the data** | Chosen. An unknown message leaves the directory alone, and `capsule status` shows it |

## A rollback of the whole store

Only the switches can notice this. Three choices made the check hold without slowing a failover.

**What they remember.** A sequence reaches only the switches that a change touches, and tenant records have none.
Probes now carry the head's `renewal`, which rises at least every 100 ms. Any one switch then notices a rollback of
more than about 200 ms, whatever was lost. With sequences alone the cell would have had to wait for every switch, and
one dead switch would have stopped the control plane after each power loss. It waits for half.

**What a cold start is.** The supervisor knows that it started a member without a quorum, but another replica may
win the cell, and an external etcd has no supervisor. So the election decides: a replica that has not seen a confirmed
head advance, or that finds an older one, marks its campaign. The mark stays in the head, with the renewal at that
moment, through any number of elections.

**The override.** `capsule recover` would have been one command, but it erases every allocation, and scripts may run
it because it does nothing to a healthy cell. Removing a dead switch with `--force` loses nothing more, and its
allocations need that anyway.

Tenant records wait for one confirmed cell, not for all. Otherwise adding a cell to the fleet file would lock out every
tenant until the new switches ran. The first version held a tenant's call for 400 ms before refusing it. In two of
three restores, a hedged copy that was still held ran after `capsule recover`, although its call had failed. Calls are now
refused at once, and the leader announces each change of the mark.

[Short rollbacks, and what a recovery brings back](rollback-and-recovery.md), have their own entry.

## The space alarm

etcd keeps a space alarm after its cause is gone, and refuses puts meanwhile, which included the write that lets a
member start. That write is now a deletion. Each supervisor compacts, defragments its own member and clears the
alarms. It does not compare sizes with a quota that another member may not share: if the cause remains, the next
write raises the alarm again.

## etcd's flags

etcd 3.7 has removed every `--experimental-` flag, and 3.5 knows `--peer-skip-client-san-verification` only with that
prefix. Dropping the flag would break members behind NAT, so its spelling follows `etcd --version`. `--max-snapshots` is
deprecated and saved only a few small files. This follows etcd's upgrade guides: no release after 3.5 was run.

With 3.5.30, one of the store's 46 process tests failed once, and not in 15 repetitions. A returning member voted, but the log
did not say so. The likely cause is a promotion that took effect although its call failed, so the line no longer needs that call's answer.
