# The memcached front end against plain memcached

Each connection has a thread, a channel and an origin connection, so a session is straight-line code and a
slow client delays nobody else. Adjacent reads, or adjacent writes, share their round trips. An event loop
that batches across connections would need fewer system calls at many connections; it was not built. With
1,000 open connections the process had 150 MiB resident.

`bench/memcached_load/compare`, memcached 1.6.18 with one worker, 32-byte values, Zipf 0.99, closed loop, 3 s
for each cell, every value checked. The front end ran with `--item-bytes 32` and no effective rate limit. The
32-core machine was saturated by other work (load average 35), so only the ratios mean much. An earlier run
at load average 17 had ratios of 1.8 to 6.0.

| Connections | Keys | Keys for each get | Writes | memcached, keys/s (p50) | Front end, keys/s (p50) |
|---|---|---|---|---|---|
| 1 | 1,000 | 1 | 0 | 9,175 (97 us) | 3,211 (244 us) |
| 1 | 100,000 | 1 | 0 | 7,880 (107 us) | 2,429 (345 us) |
| 4 | 100,000 | 1 | 0 | 33,153 (105 us) | 9,779 (240 us) |
| 4 | 100,000 | 1 | 5% | 30,029 (99 us) | 9,680 (257 us) |
| 4 | 100,000 | 100 | 0 | 811,567 (356 us) | 326,633 (855 us) |
| 4 | 1,000 | 100 | 0 | 1,309,600 (230 us) | 523,300 (538 us) |

The front end is 2.5 to 3.4 times slower. A hit takes two round trips in place of one, and a miss three. The
switch answered 87% of the keys over the whole run, which is the load that the origin was spared. A client
that needs the switch's speed should use `services::Cache` directly.

## An unreliable reference

The test that compares replies with plain memcached byte for byte first failed on `decr`: one server stored
`23 ` and the other `23`. memcached pads in place only when nothing else references the item. Sending the
reference one command at a time did not remove the difference; also turning off the LRU maintainer thread of
both servers did.
