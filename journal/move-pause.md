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

| Hop, p50 in us | First version | Second version |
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
that design it was 1.5 to 11 ms. So it met the target only while cores are free.

Tried, with no gain beyond the noise. Two alternating runs each, on the first version, p99 in ms:

| Variant | Run 1 | Run 2 |
|---|---|---|
| Unchanged | 4.4 | 4.8 |
| A 100 us scheduler slice (`sched_setattr`) for the control thread | 4.1 | 4.0 |
| The same for both threads | 7.0 | 5.0 |
| Higher `malloc` trim and mmap thresholds, against page faults on chunk buffers | 8.6 | 5.4 |

## The handover datagram

On busy cores each of those wake-ups can wait for milliseconds, and no scheduler setting shortened them. So the
chain was cut to one link. The packet thread that seals encrypts the last delta and sends it to the destination's
data socket, whose packet thread writes it and starts serving. The key comes from the destination, in its
acknowledgements. The TLS copy still follows, as the retry, and an atomic gate lets only one of the datagram, that
copy and a cancellation take effect (`spec/handover_gate.pml`).

| Option | Why or why not |
|---|---|
| Short time slices for the control thread, with or without running the job on it | p99 6.2 and 11.9 ms against 8.7 ms, one noisy run each |
| The destination spins for the last chunk | Not built: it takes the core from other switches |
| A socket of its own for the datagram | Not built: one more port and system call, and clients could overtake it |
| **The data socket** | The datagram is queued ahead of every redirected capsule |

**The reported pause changed its meaning at the same time.** It ended at the last acknowledgement, two control
threads after the allocation served again. It now ends when the destination has written the last delta.
The table separates the two changes: 9 polling switches on 3 cores at 300,000 capsules/s each, their control threads
on the allocators' 2 busy cores, and about 220 moves in each run of 8 s, on 8 reserved cores of a shared machine.

| Last delta | The pause ends at | p50, ms | p99, ms |
|---|---|---|---|
| TLS only, the earlier build | The acknowledgement | 0.68 | 7.5 |
| TLS only | The activation | 0.52, 0.65 | 9.4, 7.2 |
| Datagram | The acknowledgement | 1.3, 1.4 | 11, 19 |
| **Datagram** | **The activation** | **0.07, 0.09, 0.10** | **0.28, 0.31, 0.38** |

So the new definition alone gains nothing at p99. The datagram does not speed up the acknowledgement, which was
slower in these runs, but no client waits for that.

Between hosts the clocks differ. The source then converts the activation time through the move's fastest
acknowledgement, which gives an upper bound. Used on one machine, that bound had a p50 of 0.2 ms and a p99 of 1.5 ms
(at 240,000 capsules/s), so between loopback addresses the source uses the shared clock.

A client also pays for the redirect. With one capsule outstanding, over 200 moves on idle cores, two runs each:

| | Gap between two answers, p50 | p99 | Moves in which it saw `busy` |
|---|---|---|---|
| TLS only | 328, 318 us | 720, 576 us | 42, 42 |
| Datagram | 264, 264 us | 440, 477 us | 2, 0 |

## When the pre-copy does not converge

A stress run moved 30 allocations a second, each of about 3 MB and with 300,000 capsules/s, while all 48 control threads
shared one core. Passes became slow, and a last delta of over 4,096 words missed the datagram: pause p99 was 6 to 100 ms.
At half that rate it was 1.7 ms, and every delta that fitted took under 1 ms in a sample of a third of the moves.

| Attempt, three alternating runs | Pause p99, ms | Unchanged |
|---|---|---|
| Up to 12 passes until the delta fits the datagram | 48, 50, 76 | 6, 9, 18 |
| A datagram of 8,000 words | 6, 37, 55 | 7, 37, 101 |

More passes only add load to the core that is the bottleneck. Neither change was kept.

## Resending made it worse on a real network

The source first resent its window after 20 ms without an acknowledgement. On 48 separate hosts at a few
hundred Mbit/s, that timeout fired while the 512 KiB window was still in the TCP stream. The last delta
then queued behind the duplicates, and the pause reached 127 ms. A timeout of 300 ms gave 10.6 ms there,
but would add 300 ms to a pause whenever a connection breaks.

The source now sends an empty query after 20 ms. The query follows the chunks in the same stream, so the
destination can tell a slow link from a lost chunk, and the source resends only for the latter.
`tests/switch/move_test.cc` checks both cases in simulation.
