# Encryption between hosts

**Not built.** Tokens and tenants' data are in clear text on UDP and on agents' links. This entry has what reading the code showed; nothing was measured.

Encrypting only the links would be easy, because a link is a byte stream and its greeting has room for a cipher. But it would protect nothing: a channel's first
capsules, its probes and its request for a lane all carry the token by UDP. So datagrams must come first, and one key for each datagram meets these obstacles:

| Today | Why a key from the allocation's token does not fit |
|---|---|
| One datagram merges the capsules of several tenants, or the forwards for one shared endpoint | Every holder of the first token could read the others. Each tenant needs a datagram of its own, or each record a tag |
| The kernel's flood filter looks for known tokens | It would need a tag that it can check without the cipher |
| `unknown_allocation`, `no_lease` and `access_denied` come from a switch without the key | A client cannot authenticate them, so a forged one would make it repeat a capsule that has run |
| An endpoint can miss token rotations, and still accept forwards | The switch would have to seal each forward for several keys |
| A datagram has 1,248 bytes, which is the whole MTU of 1,280 | The nonce and the tag reduce the documented payload limit, or make more fragments |

A key for each pair of tenant and switch, which the control API delivers with the allocation, avoids the third and fourth rows. It is the design to try first.
