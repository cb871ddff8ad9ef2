# Batched cache reads against Valkey and memcached

**Targets, both missed.** Over UDP, twice Valkey's `MGET` for each server CPU second, and as much as Valkey with writes. For `capsule memcached`, as much as memcached.

Thousands of keys for each server CPU second, in batches of 32. One run each, on cores of their own beside other work; Valkey's runs ranged from 1,561 to 1,860, and memcached's from 983 to 1,327.

| Design | Hits | Reads | With writes |
|---|---|---|---|
| Valkey | | 1,860 | 1,143 |
| UDP, narrow rows that a hash fixes | 83% | 885 | 467 |
| UDP, default rows that the origin chooses | 92% | 777 | 366 |
| Lanes, narrow rows | 85% | 1,641 | 970 |
| Lanes, default rows | 94% | 1,546 | 849 |
| `capsule memcached`, narrow rows | 79% | 575 | 137 |
| `capsule memcached`, default rows | 88% | 576 | 108 |

**Wrong guess.** Halving the misses should have halved the origin's share. It gains nothing: at 92% hits, 93% of the batches still have a miss, and
the cost is that of waking the origin, not that of a key.

**Roofline.** Valkey takes 17 us for a batch, with one receive and one send. Twice its efficiency leaves 8.6 us, and a datagram costs about 6 us. A batch with a miss needs
at least three sends on the server core: the switch's replies, its forwards and the origin's replies. That allows at most 1.8 M keys a second. `perf` gave the
kernel 54% of the core and the switch's own code 7%, so no faster pipeline can close the gap. Only a cache that holds every key could.

The front end does all of memcached's TCP work, and then asks a switch, and for most batches memcached too. It spends 32% of the core in the kernel and 11% in its own code.
It relieves an origin, but cannot be more efficient than one on the same core.
