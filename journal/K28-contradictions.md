# K28: the documents contradicted each other

Found by the independent reader who listed the promises. Three of the twelve places are settled.

| Place | State |
|---|---|
| `ABORTED` meant "nothing changed", but a move could lose the contents | Settled: the change is never applied, and the loss is that of a switch fault, with its notice |
| The README stated P5 without its condition | Settled: the condition stands beside it. The entry on K20 shows why it cannot go |
| An earlier origin's write could cause a stale read | Settled by the fix of K1 |
| A wrong source network gives `kRejected` or `kTimeout` | Open |
| A read can show a change in progress after its acknowledgement and a failover | Open |
| A recovery empties healthy switches | Open |
| `--keep-credentials` can revive a credential | Open |
| What tenants can do during a halt | Open |
| Results are kept for 12 s, but only up to 32 MiB | Open |
| Monitoring on loopback needs no password | Open |
| One sender's datagrams can run in either order | Open |
| Flows keep their backend, and the cache serves no expired value, with exceptions | Narrowed by the fixes of K10 and K11, and open |
