# The pause of a live move

The target is a pause under 1 ms at p99, at any write rate. Except where stated, figures are from
`capsule bench bench/memory/moves.toml` (about 470 moves a run) on a 32-vCPU VM that was shared with
compilers and other benchmarks, with temporary timestamps at each hop.

## Granularity of dirty tracking

One write changes a row in up to 20 arrays, and rows are hashed, so writes have no locality. The size of a
delta for a 492 KiB cache with skewed keys, computed by `memory_job_benchmark`, in KiB:

| Writes during a pass | One bit a word | A cache line | A block |
|---|---|---|---|
| 10 | 4 | 13 | 141 |
| 100 | 26 | 110 | 484 |
| 1,000 | 115 | 465 | 504 |

With blocks, 100 writes dirty nearly everything and a pre-copy gains nothing. **One bit a word** costs
160 KiB a switch. The same masks let the first pass skip words that are zero.

## When to seal

The common rule, to stop when a pass is no smaller than the one before, would seal with a large delta after
any scheduler stall. Instead the packet thread counts the dirty words and seals in the same slice if there are
at most 512. The limit doubles every second pass, so a move ends even if every word is rewritten in every pass.

| Workload | Passes before the seal, p50 / max | Last delta in words, p50 / max |
|---|---|---|
| `moves.toml` | 1 / 1 | 15 / 354 |
| 80% writes, 60,000 capsules/s an allocation | 1 / 3 | 201 / 1,444 |
| `write-heavy-moves.toml`: only writes, 200,000 capsules/s an allocation | 2 / 4 | 1,016 / 2,454 |

## Where the time goes

The last delta is small, so the pause is thread wake-ups. Three bare `eventfd` wake-ups in a row took 165 to
169 us at p50 and 1.2 to 3.4 ms at p99 on this machine while it was loaded. The first version had six.

| Hop, p50 in us | First version | Now |
|---|---|---|
| Source control thread to the seal | 85 | 7 |
| Seal to the source's control thread | 69 | 66 |
| TLS to the destination's control thread | 145 | 127 |
| To the destination serving | 82 | 7 |
| To the acknowledgement leaving | 69 | 0 |
| TLS back to the source | 116 | 109 |
| **Neither side serves** | **327** | **212** |
| **Reported pause** | **650** | **342** |

- The destination writes chunks on its control thread, since no capsule can reach those blocks. It first
  activated with a job. Now it sets an atomic flag that ingress reads only for busy allocations. That removes
  one wake-up from the outage and a second from the reported pause.
- The first row is a change of measurement, not a gain. The pause was timed from the submission of the job,
  while the source still served. It is now timed from the start of the round of slices that seals.

The reported p99 was 0.86 ms in the quietest run, which is the right-hand column. In the other runs of
the current design it was 1.5 to 11 ms. So the target is met only while cores are free.

Tried, with no gain beyond the noise. Two alternating runs each, on the first version, p99 in ms:

| Variant | Run 1 | Run 2 |
|---|---|---|
| Unchanged | 4.4 | 4.8 |
| A 100 us scheduler slice (`sched_setattr`) for the control thread | 4.1 | 4.0 |
| The same for both threads | 7.0 | 5.0 |
| Higher `malloc` trim and mmap thresholds, against page faults on chunk buffers | 8.6 | 5.4 |

## Resending made it worse on a real network

The source first resent its window after 20 ms without an acknowledgement. On 48 separate hosts at a few
hundred Mbit/s, that timeout fired while the 512 KiB window was still in the TCP stream. The last delta
then queued behind the duplicates, and the pause reached 127 ms. A timeout of 300 ms gave 10.6 ms there,
but would add 300 ms to a pause whenever a connection breaks.

The source now sends an empty query after 20 ms. The query follows the chunks in the same stream, so the
destination can tell a slow link from a lost chunk, and the source resends only for the latter.
`tests/switch/move_test.cc` checks both cases in simulation.
