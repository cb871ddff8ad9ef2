# Where a balancer's pool lives

Two faults had one cause, a pool that only the switch knew:

- After a switch crash, whichever client noticed wrote its own idea of the pool. A backend that another
  client had removed came back.
- Removing the first of three backends from the endpoint list renumbered the others. Of 300 flows, 149
  changed their server and 151 faulted.

## Durability

| Option | Verdict |
|---|---|
| Each client remembers the last pool that it saw | Lost with the client, and clients disagree |
| Weights as a field of the allocation's record | The allocator would know about one service |
| Opaque metadata in the record, with a version and compare-and-set | Chosen. Watches already bring the record to every handle |

The metadata's version replaces the generation counter in the switch. Slots are written with `fetch_max`
of (version, backend), so any number of clients can restore at once, and a late capsule of an older pool
changes nothing. The counter's word now marks the last complete update, so checking costs one capsule.
A restore counts only if the record has the epoch that the switch answers with: a client that learns of
the loss from the switch might otherwise finish with an old record.

The cost is that a pool change needs an allocator quorum and one commit. The packet program is unchanged.

## Identities

Storing addresses in the flow rows would have needed a forward instruction that takes an address, and a
check of it for each packet. Instead an index is made stable: the allocator refuses an endpoint list in
which a remaining address loses its index. That covers every program that stores indexes.
`SetBackend` and `RemoveBackend` take addresses and manage the indexes.
