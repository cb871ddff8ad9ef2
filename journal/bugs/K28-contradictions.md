# K28: the documents contradicted each other

Found by the independent reader who listed the promises. The four that say "the summary was corrected" changed no code.

| Place | State |
|---|---|
| `ABORTED` meant "nothing changed", but a move could lose the contents | The change is never applied, and the loss is that of a switch fault, with its notice |
| The README stated P5 without its condition | The condition stands beside it. See K20 |
| An earlier origin's write could cause a stale read | Fixed with K1 |
| A wrong source network gives `kRejected` or `kTimeout` | `kTimeout`. A rejection would be traffic to a network that is not allowed |
| A read can show a change in progress after its acknowledgement and a failover | [Fixed](K28-read-after-failover.md) |
| A recovery empties healthy switches | The summary was corrected. After lost writes, the ledger cannot tell whose the words on a switch are. The operator orders the recovery |
| `--keep-credentials` can revive a credential | The summary was corrected. The option exists to skip the revocation, and released scripts may use it |
| What tenants can do during a halt | The store's page now says what the control API's does |
| Monitoring on loopback needs no password | The summary was corrected. A password there would break every scraper that follows the released manual |
| One sender's datagrams can run in either order | The summary was corrected. The network can reorder them too, so no sender could rely on the order of arrival |
| Flows keep their backend, and the cache serves no expired value, with exceptions | Fixed with K10 and K11 |
| Results are kept for 12 s, but only up to 32 MiB | About 6,500 of one tenant's longest results displaced another's, whose repeat then got `UNKNOWN`. Refusing changes at the limit would let that tenant stop the others. The leader now copies a recent result to the newest page before the limit drops it, if its caller holds at most an equal share of 16 MiB. A caller beyond that can still lose its own, as the expected failure `KnownIssueTest.ATenantsOwnResultsDisplaceNoRecentOne` shows. `ChangeTest.AnotherTenantsResultsDisplaceNoRecentOne` fails without the fix |
