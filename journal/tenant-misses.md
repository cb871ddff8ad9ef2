# The tenants' cache misses

**Problem.** Lanes halved the tenants' instructions and gained no time ([generator-cost.md](generator-cost.md)). In a profile of the main job at
saturation, 60 instructions had 53% of the samples. Nearly all followed a load: the slot, the flow, the ring's next line, the doorbell's number,
the store's key. A capsule touches about 30 private lines behind chains of up to six pointers, and one `Submit` or `Poll` is too long for the
processor to reach the misses of the next. The roofline is 190 ns, the prototype needs 280 to 320, and the target is 450.

## Decisions

| Change | Why | Whose gain |
|---|---|---|
| Channels, endpoints, sockets, lanes, flows, slots, routes and the services' state come from one arena of whole lines | Dense, and on huge pages beyond its first 2 MiB. `thp:always` cost 3.5 GiB, and this about 12 MiB for 175 tenants | Every program's |
| `Poller::Wait` takes one link of the chain at a time for 64 ready members, and walks their frames breadth first | The misses overlap without a new call | Every program's with a poller |
| A lane check that finds no old attempt runs no other timer | It touched all parts of each channel 100 times a second | The same |
| Arguments and results are copied word by word, and the compiler merges no loads | A load that is wider than a recent store waits for all earlier stores, and one to a lane is a miss | Every program's |
| `Channel::PrefetchSubmit` takes a batch. `CacheOrigin::Prefetch`, `PrefetchForward` and `CacheStore::Prefetch` | As for the poller | Programs that call them |
| The generator orders its ready sockets by service, reads all before it handles any, and prefetches its models in steps | | The generator's |
| A worker that is behind takes 2,048 arrivals a round, not 384 | Its channels get several capsules for their fixed cost. Such a round takes about 1 ms, so this shortens a backlog and does not raise the rate at a p99 of 1 ms | The generator's |

## Results

The first six rows were timed only together, so the product's share of their gain is not known. Runs alternated.

| Machine | Measure | Before | The first six rows | With the last |
|---|---|---|---|---|
| 8 cores of a busy machine: 3 workers, 120 tenants, 12 switches on 3 cores, 2 s | M/s at saturation | 5.80, 5.35, 5.56 | 6.71, 5.78, 6.51 | 8.06, 6.45, 7.04 |
| | Tenants' ns | 525, 568, 545 | 453, 526, 467 | 376, 472, 432 |
| 32 vCPUs of an older processor, `tenants.toml`, 4 s | M/s at saturation | 16.9, 14.1, 18.8 | 17.2, 16.4, 21.5 | |
| | Tenants' ns | 1,071, 1,281, 967 | 1,053, 1,103, 845 | |
| | p50 at 14.4 M/s, ms | 1.3, 19, 6.6 | 0.8, 2.3, 0.7 | |
| | p99 at 14.4 M/s, ms | 35, 969, 971 | 17, 973, 757 | |
| The same with 13 switch cores and 16 workers | M/s at saturation | 15.5, 14.1, 15.1 | 15.9, 16.5, 17.8 | |

The last column on 8 cores also has unrelated changes of the switch. **The targets are missed:** the whole machine gains about a tenth, and at 14.4 M/s its p99 is still the lag
of a saturated worker. With 10 switch cores the p99 in the switches alone was 1.6 to 10 ms at that rate.

The hints raised the services' instructions from 443 to 540, so their budget rose from 520 to 670. The library's fell from 2,500 to 2,000.

## Wrong guesses, and what is left

- `thp:always` gained 3% in one pair on 8 cores, not a third. Page walks are not the main cost on that processor.
- The profile is now flat: 36 instructions have 28% of the samples. The largest, 4%, is the writer's load of the line after its frame, probably at a new chunk.
- A capsule costs twice as much with all 32 vCPUs busy as with 8. The cause was not found. Shared physical cores and transfers between dies are the suspects.
- A poller call that returns all completions in one pass was not built.

## The split of the cores

With 48 switches on 10 cores, eight cores have five switches and two have four. At 14.4 M/s, 12 switch cores, 3 control cores and 17 workers had a p99 of 97, 5.1 and 1.3 ms, against
128, 23 and 2.3 ms with 10, 4 and 18, in the same three runs. The default is now 12, 4 and 16, which the general rule for an even number of switches gives. It was not timed against 10 in one run.

## Compiler options, and the writer's load

Neither was kept. On 32 vCPUs, in three alternating runs of 3 s at saturation:

| Build | M/s |
|---|---|
| `-O3` | 23.1, 21.6, 22.0 |
| Link-time optimization | 20.3, 20.5, 24.8 |
| `-march=x86-64-v3` | 21.6, 22.7, 21.6 |
| Profile-guided | 20.5, 20.7, 22.5 |

A ring's writer loads the line after its frame, to erase an old stamp. That load had 23% of the samples in `Submit`, and 54% in `RelayReply`. A private copy of each
line's first byte removed it. Separate runs of one build varied from 13.8 to 18.9 M/s, so both variants ran in one process and alternated every 30 ms.
With saturated switches the copy gained 3.0 and 3.8%. With saturated tenants it lost 2.5 and 3.6%, probably because the load also fetched the next frame's line.
The same method showed that the prefetch for a write gains the library 4 to 5%, and the switch 7 to 9%. A counter reset spoiled the third run of each.

A log of each worker's rounds, with half of the fleet on 16 cores at 12 M/s, shows where the tail starts. A round takes 12 to 20 us, and every 50 ms one takes 0.1 to 0.9 ms.
A worker also slows down by a factor of two or more for 50 to 100 ms at a time, without steal. Near saturation it then falls behind faster than servers can leave it.
