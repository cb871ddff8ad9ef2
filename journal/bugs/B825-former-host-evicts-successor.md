# B825: a replaced allocator's former host evicted its successor

**Found by** the tester of the operator's tools.

**Symptom.** The former host booted with an empty directory, and its unit restarted it every 0.5 s. It caused up to 22 elections in 10 s. When the successor
was stopped for 3 s, the former host removed its member for good. After a restore it evicted a successor that ran.

**Cause.** The marker of a replacement counted only while the successor answered, backups lacked it, and the replica sent heartbeats and campaigned before
the supervisor had read it. The last commit with that is 6fbea85b.

**Fix.** The marker is final unless the operator passes `--replace-successor`. The allocator reads it from another member before it sends anything. A backup
has the markers, and one for each member of its own time, because any of them can be replaced before the restore. A marker matters only while the cluster
has the same name at another address.

**Rejected.** Never replacing a member that answers: that would break a replacement of a host that still runs, and miss a successor that is stopped.

**Test.** `tests/faults/store/test_former_allocator_host.py`.

**Cost.** A silent member delays another allocator's start by 250 ms. If no member answers by then, a former host is refused later, and can cause one election.
A backup of 0.3.0 has no markers.
