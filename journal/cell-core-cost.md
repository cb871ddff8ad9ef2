# The cost of a change in the cell leader

One cell must take 2,000 changes/s with 6,000 tenants and clear a failover's backlog quickly. A replica
completed under 6,000 resizes/s. The aim was a fifth of the leader's time for each change. It fell to
about a third, so that aim is missed.

## Method

`build/bin/cell_core_bench --allocations 6000 --duration-s 10` times the leader alone, on 48 simulated
switches. It now links jemalloc, as `capsule-allocator` does, and "before" is the old core in the new
benchmark. Three runs of each, side by side on reserved cores of a shared 32-vCPU machine. Its other load
changed the figures by a factor of two between runs.

| | Before | After |
|---|---|---|
| For each change at 2,000/s | 70, 149, 75 us | 29, 61, 41 us |
| For each change, 500 at once | 110, 215, 152 us | 55, 68, 58 us |
| p99.9 of a 1 ms step | 3.3, 7.8, 4.0 ms | 0.9, 1.6, 1.3 ms |
| Bytes written for each change | 1,833 | 1,280 |
| Idle, for each second | 7.1, 8.6, 11.6 ms | 4.5, 4.2, 4.1 ms |
| Longest step of a list | 20, 17, 20 ms | 4.3, 6.9, 6.1 ms |
| Longest step of a verification | 24, 21, 19 ms | 6.0, 6.5, 7.9 ms |
| A refusal in a full cell | 421, 650, 823 us | 41, 62, 62 us |
| Takeover | 114, 111, 110 ms | 55, 87, 82 ms |

## Each change

The profile was flat. The time went to cache misses: a record with 20 arrays was about 70 heap objects,
and each change copied and freed it twice. With that noise a single change cannot be timed alone, so the
table attributes the samples of one pair of profiles, taken side by side, to the code that each change
touched. They cover the whole run except the takeover, the list and the verification.

| Change | Before, ms | After, ms |
|---|---|---|
| Placements stay serialized from the commit to the socket, and only sessions with something to send are visited | 1,403 | 390 |
| A record holds its layout as bytes: copying, serializing and freeing records | 1,161 | 357 |
| Fitting stages: search only the gaps between a resized allocation's arrays, sort incrementally, share costs between equal arrays | 723 | 63 |
| Block maps in one array: checking, granting and releasing | 710 | 337 |
| Results are appended to serialized pages | 563 | 180 |
| Indexes in B-trees and hash maps, and untouched when tenant and switches stay | 559 | 96 |
| Switches in a sorted array, and the fit tested only for a candidate that would win | 184 | 29 |
| Traffic reports read no record | 113 | 16 |
| While every switch is healthy, the ticks between two probes skip the scan | 34 | 17 |
| Everything else | 1,283 | 750 |
| Total | 6,733 | 2,235 |

A field of type `bytes` has the same encoding as a message field, so the stored format is unchanged and
releases can be mixed during an upgrade. A denser block map would have needed a new format version, which
an older replica refuses to read. The planner's choices are unchanged too: `placement_benchmark
--allocators capsule --requests 20000` prints the same bytes, in 21 s of CPU time instead of 51 s.

Refusals became cheap by comparing block counts before walking a neighbor's blocks. Result pages went
from 4 KiB to 2 KiB, because each transaction rewrites the newest. That accounts for most of the bytes
saved, and costs a new leader 2,048 more keys.

## A backlog was quadratic

The benchmark did not show this; a profile of `control_bench --switches 48 --tenants 6000 --rate 6000`
did. Every report woke every allocation that waited for its switch, and under a backlog most of those
were waiting for a commit. Finding their records and checking them was about 30% of the leader's samples.
Reports now skip allocations with an uncommitted change. With 500 at once the benchmark went from
54, 80, 74 us to 55, 68, 58 us.

## The critical path

| Change | Transactions before the answer | Round trips to switches |
|---|---|---|
| Create | 1, formerly 2 | 1 |
| Grow, shrink, delete | 1 | 1 |
| Move, or a growth that moves | 2 | 2, and the copy |
| With a neighbor's move first | 2 more | 2 more, and its copy |

None of them waits for a tick or a heartbeat unless a message is lost.

A create waited for its completion because a successor could fail it and delete an acknowledged
allocation. The record now names the term in which the create began, and only that term's leader may fail
it. Allocation IDs are reserved 256 at a time, which saves a key in each create.

Not built: answering a move when the destination activates. It would save one transaction and one round
trip, but a read after the answer would still show the old switch, and the vacated blocks would not be
free yet.

## What did not help, and what is left

- **Huge pages for the heap** (`MALLOC_CONF=thp:always`): 51, 35, 40 us against 29, 61, 41 us, within the
  noise. In `control_bench` at 2,000/s it added 23 MiB to the leader and did not lower the p99 (22 and
  38 ms against 19 and 23 ms).
- **Broadcast bytes** are unchanged, at 145 for each change. Leaving out the intent would halve them, but
  a tenant's other clients would hear of a shrink up to 100 ms later.
- **Not storing a growth's completion** would save etcd a key, and would make a successor complete
  thousands of changes again during a failover. Not built.

At 2,000 changes/s the leader's process used 0.9 cores on 8 shared cores, about 450 us for each change, of
which the core is now about a tenth. Plain structs in place of protobuf records would be the next step
here, and would gain the process little.

## Hand-written protobuf code

Keeping records serialized came with a hand-written field reader and layout encoder, which were never measured apart from
it. They are now the generated code, on arenas. The benchmark above with `--duration-s 4`, in two side-by-side pairs
on a machine with a load of 110:

| | By hand | Generated |
|---|---|---|
| For each change at 2,000/s | 52, 85 us | 53, 65 us |
| For each change, 500 at once | 64, 95 us | 78, 97 us |
| Takeover | 83, 106 ms | 98, 150 ms |

A change costs the whole process about 450 us, so the difference cannot show there. A takeover of 6,000 allocations is 15 to
45 ms slower, of a failover's 1 s, because each stored result is now parsed. That was accepted to be rid of a second protobuf codec.
