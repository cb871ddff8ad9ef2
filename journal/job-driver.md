# One driver for the operations of every binding

**Problem.** Four loops decided what to do about a full channel, a throttled capsule and a large value: `CacheOperation::Run`
in C++, `OperationTable` for C and Go, `BlockingChannel::RunBatch` and `AsyncChannel` in Python (last in 9498acc8). Only Python
resent throttled capsules, only its blocking batches had a window, asyncio had one queue for all allocations, and nothing bounded
the large values in transfer. That gave R3, B805 and B810.

**Design.** `client::JobDriver` runs jobs. A job is a batch of operations on one allocation, and a single call is a job of one.

- Each allocation has its own queue. A refused or throttled capsule waits until its job has had no reply for the timeout. So a
  batch of any length completes, and an open-loop caller above the rate limit still gets errors instead of an unbounded queue.
- Throttled capsules are resent in rounds, 0.5 to 32 ms apart. A fixed 0.5 ms keeps the bucket empty for the tenant's own origin.
- An operation takes its next step as soon as its own step ends.
- At most 256 parts of large values are in flight for an allocation, and 64 while it is heavily throttled. With a fixed 256, a
  transfer would wait for 192 parts of the others, and expire at the origin below about 100 capsules/s. Since
  [B1100](bugs/B1100-B1101-waiting-uploads-block-reads.md), the limit of 256 applies to each direction.

**Options that were rejected.**

- *Resend every throttled capsule inside the channel.* `kThrottled` is a documented outcome of `Submit`, the timeout would be for
  each capsule instead of for the batch, and a pause of the process would count. Only the origin uses that (`retry_on_throttle`).
- *Make the client repeat a write that the origin aborted.* It cannot tell throttling from the other causes, and `SubmitWrite`
  would still fail.

**What is outside the driver.** `Channel::Submit` and `Call`, and the single capsules of C and Go, report `throttled` as documented.
Go keeps its list of the operations that a C submit function has refused, because that refusal is part of the ABI. A C++ step of
one capsule uses `Channel::Call` with the driver's `ThrottleBackoff`, because `Poll` would return the caller's own completions.

**Cost.** Old and new ran alternately on a host with a load average of 130 to 260, so only the CPU time of the calling thread is
comparable, and differences below a factor of 1.5 are noise. Microseconds for each item, as the range of five runs:

| Python call | Before | After |
|---|---|---|
| `get` | 3.3 to 6.1 | 4.7 to 6.6 |
| `get_many` | 0.46 to 0.79 | 0.58 to 0.74 |
| `put_many` | 0.93 to 1.29 | 0.62 to 1.16 |
| `call_many` | 0.49 to 0.63 | 0.47 to 0.70 |
| A put or get of 1 MiB | 1,070 to 2,110 | 820 to 1,620 |
| asyncio `get` | 13 to 22 | 15 to 29 |
| asyncio `get`, 1,000 at once | 14 to 16 | 14 to 18 |
| asyncio `get_many` | 5.4 to 6.9 | 0.8 to 1.1 |

Go, and so C, in wall time over four runs: a cache read of 1,024 goroutines took 5.0 to 24 us before and 7.3 to 18 us after. The
plain call, which does not use the driver, went from 3.9 to 22 us to 5.2 to 12 us. C++ was not timed: its small reads and writes
are still one `Channel::Call`.

Batches at the default rate limit, in two runs each of blocking and asyncio Python, with every value checked:

| Batch | Seconds | Growth of the client |
|---|---|---|
| `put_many` of 1,000,000 small items | 6.8 to 10.7 | 82 to 94 MiB |
| `get_many` of them | 4.2 to 6.6 | 126 to 160 MiB, with the results |
| `put_many` of 1,000 values of 1 MiB | 4.4 to 7.3 | 1 MiB |
| `get_many` of them | 12 to 15 | 1,056 to 1,127 MiB, of which 1,000 are the results |

It is not known why the last takes twice as long as the writes.
