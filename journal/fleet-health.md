# One view of the fleet for status, dashboard and metrics

## Problem

`capsule status`, the page's JavaScript and the alert rules each derived figures from the raw status. With
four of twelve racks dead the page showed 66% memory use and the command 97.7%; with every switch dead the
command showed 3209.9%. Neither knew about a dead allocator, both showed zeros without a quorum, and events
lived in the leader's memory.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where figures are computed | A library in the command and in the allocator; the allocator alone | The allocator. A short-lived command has no last known state, and does not hear the allocators' heartbeats |
| Where the last known state comes from | The last viewer's read; a background read | Background, because nobody looks before an outage. Its interval is 3 s plus 2 ms for each allocation and tenant. Tenant records are read only for a viewer, since that read passes through etcd's log |
| Where events are kept | The ledger; polled from the leader; copied between allocators | Copied. The ledger cannot record or serve them without a quorum, and polling misses a leader's last second. Heartbeats carry a digest, and a mismatch sends the whole log |
| How events outlive all allocators | Also in the store; an appended file; a file that is replaced | Replaced, at most twice a second and only after a change. The events before a total outage are those that a store without a quorum cannot take, and the log is bounded, so the file needs no rotation and no torn-record recovery |
| Where tables are sorted | The browser; the allocator | The allocator, so a document has 20 rows at any fleet size |
| What fills a new rack | A standing rebalancer of memory; `capsule rack add`; the leader, once for each addition | The leader, with a mark in the ledger. Placement packs nearly full switches on purpose, and a standing rebalancer would undo that. The command came first, and left a rack empty that joined by `switch add`, by the API or by starting late. It could take allocations from other cells, which the leader does not |

## Measurements

48 switches, 700 tenants, 2,100 allocations, one headless Chromium tab, 10 s on a busy machine. CPU is in
percent of one core.

| | Before | After |
|---|---|---|
| The serving allocator, without a tab | 7.3 | 9.1 |
| With a tab | 71.7 | 13.0 |
| The browser, rendering in software | 8.1 | 8.8 |

The two builds differ in more than this change, so the first row is only an upper bound on the cost of the
background read. Paging and the removal of Brotli were not measured separately.

| Fault | Time until the page shows it |
|---|---|
| A blocked drain | 0.9 s |
| Every switch killed | 1.1 s |
| The quorum lost | 1.5 s |
| A tenant throttled | 1.7 s |
| An etcd member paused | 2.6 s |
| The serving allocator paused | 4.6 s |

`capsule rack add` took 2.0 s and 100 moves to fill four empty switches to 57.7%, with the fleet at 57.8%.

## What went wrong first

- Updating elements in place did not end the lost clicks. A banner above the racks moved them from under the
  pointer when an alarm appeared. Alarms now have a column without controls.
- An etcd member stopped with SIGSTOP raised no alarm in 15 s. Its process existed and its allocator used
  another member. The supervisor now reports a member that does not answer or has no leader.
