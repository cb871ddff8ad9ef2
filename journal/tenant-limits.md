# What one tenant can cost the others in the control plane

Every number below the first table comes from a 32-core machine with a load average of 26 to 160, with
the cluster and both tenants on six cores that other work shared, and from one run of 2 to 6 s. They
show the direction of a change, not its size. The targets are not yet confirmed on a quiet machine.

## Problem

| One tenant or client | Before | After |
|---|---|---|
| Sends millions of repeated fields | 9 to 12 elections, 1.8 GiB in each allocator | Refused unparsed; 51 MiB |
| Opens 4,096 watches of 3,000 long records and does not read | 8 GiB in 8 s | 125 MiB |
| The same with 8 MB snapshots | 8 GiB | 56 MiB |
| Opens 20,000 idle connections to each allocator | New clients and the operator are locked out | 1,064 descriptors, 81 MiB; both get in |
| Creates one-word allocations under a quota of 10,240 words | They take every block | 592 blocks |
| Moves between two switches that allow 50,000 capsules/s each | Ten times the limit | 101,841/s on both together |

`build/bin/hostile_tenant_bench` floods each method in turn. Its targets are no election, allocators
under 512 MiB, and a neighbor's resize and snapshot p99 under 50 ms.

## Choices

| Subject | Chosen | Rejected without building |
|---|---|---|
| Counts | One scan of the wire format, guided by the descriptor | Checks after parsing, which is itself the cost. A smaller size limit, which a load of a whole switch rules out |
| Shared queues | A few slots for each tenant at the first hop, so that every later FIFO queue is short | A fair queue in each of the bus, the cell and the switch |
| Connections and buffers | At a limit, close a connection of the client that holds the most | Refusing new connections, which locks out the operator before it can authenticate. A short timeout for unauthenticated ones, which clients keep open for failover |
| Lists | Pages by allocation ID, in the cell and for the client. They replace the sliced list of one instant, whose answer the bus dropped above its message limit | A larger message limit |
| Default quota | One switch's memory in each cell | A fleet-wide one, which confines the tenant to one cell and so blocks drains |
| Rate limiter | It outlives the tenant's last allocation on the switch | Starting empty, which would throttle the backlog of every move |

The bus's message limit did rise, from 16 to 24 MiB, for another reason: by calculation, 10,240
allocations with 64 endpoints each make a complete `Configure` of 19 MB, which could never be sent.

### What a quota counts

The first fix counted whole blocks. That broke programs written for quotas in requested words: under a quota of 1,000 words,
an array of 1,000 was refused, and under one of 10 every array was.

| A quota counts | Blocks for one-word arrays under a quota of 10,240 | Refuses what the first release granted |
|---|---|---|
| Requested words | 10,240, a whole switch | Never |
| Whole blocks | 80 | Whenever a tenant fills its quota with sizes that are no multiples of 128 |
| **Requested words, and padding beyond 65,536 words** | 592 | Only with over 516 arrays |

The allowance is 0.1% of a cell of 48 switches. Billing still counts whole blocks.

## What each change gained

The worse of the neighbor's two p99 figures, in ms.

| Flood | Change | Before | After |
|---|---|---|---|
| `create` | Charge a change 4 ms for each KiB, not only for its number | 51 | 16 |
| `update`, `delete` | 16 ms for each KiB, also for a call that has lost its slot | 276, 150 | 38, 99 |
| `snapshot`, `load` | One large command at a time at 16 MB/s, instead of two at 32 MB/s each | 76, 64 | 55, 54 |
| `snapshot`, `load` | The bus encrypts a large frame in pieces, without a copy of the whole | 55, 54 | 78, 41: within the noise |
| `snapshot`, three runs | The switch sends 256 KiB each millisecond instead of one message | 48, 50, 45; at most 201 | 27, 20, 25; at most 98 |
| `get`, `cancel`, two runs | Read 16 KiB of calls in a turn instead of 64 KiB. Removed | 17, 22; 59, 64 | 22, 28; 64, 74 |

Encrypting in pieces came with the shared TLS class, and stays because it removes a buffer.

Each replica's background list for the monitor held two full copies of every record. With 11,000 long records the
leader reached 710 MiB and a follower 562. Dropping the unused fields of each page as it arrives gave 467 and 169.

Two changes followed from reading, and their gain was not measured. TLS handshakes run one for each turn of the event
loop, by address; charging them to the address would leave its debt to an operator behind the same NAT. The operator's
changes, and requests that wait for a neighbor's move, no longer queue behind up to 1,024 changes of the owner.

A wrong guess: a change frees its slot after 25 ms, so that one that waits for memory blocks no other.
At first such a call was not charged for its bytes. So once long records had made commits slower than
25 ms, the limit stopped applying, and 800 updates a second got through instead of 190.

## Current figures

| Flood | p99 in ms | Peak MiB |
|---|---|---|
| `oversized` | 28, 73 | 52 |
| `snapshot`; `unread-snapshot`; `load` | 27, 20, 25, 34, 62; 24, 29; 48, 54 | 101 |
| `resize`; `move` | 54, 54; 42, 45, 20, 21 | 101 |
| `get`; `cancel` | 58, 571, 14, 17, 59; 127, 142, 23, 22, 64 | 52 |
| `connect`; `create` | 37, 49; 32, 67 | 101 |
| With 11,000 records of 8 KB: `update`; `delete`; `list`; `unpaged-watch` | 37; 23; 21; 20 | 467 |
| Before the monitor's list was shortened: `watch`; `unread-watch`; `unpaged-list`; `list` | 17; 16; 19; 1,424, 14 | 783 |

Commas separate runs, all at a load average of 50 to 60. The same program varies by a factor of 40, so these figures
neither confirm nor refute the 50 ms. None of these runs had an election. An earlier one beside process tests had one
after a stall of 5 s, and one under `perf` with call stacks had two.

## Open

- A switch zeroes the buffer of a 10 MB snapshot in one step of about 10 ms, and a load is one message.
- A call that is refused because its tenant has 4,096 in progress is answered at once. Only the limit on read time
  paces a client that repeats such calls.
- A new leader reads the whole ledger in one response. With 11,000 long records, that run with two elections reached
  978 MiB.
