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
  transfer would wait for 192 parts of the others, and expire at the origin below about 100 capsules/s.

**Options that were rejected.**

- *Resend every throttled capsule inside the channel.* `kThrottled` is a documented outcome of `Submit`, the timeout would be for
  each capsule instead of for the batch, and a pause of the process would count. Only the origin uses that (`retry_on_throttle`).
- *Make the client repeat a write that the origin aborted.* It cannot tell throttling from the other causes, and `SubmitWrite`
  would still fail.

**What is outside the driver.** `Channel::Submit` and `Call`, and the single capsules of C and Go, report `throttled` as documented.
Go keeps its list of the operations that a C submit function has refused, because that refusal is part of the ABI. A C++ step of
one capsule uses `Channel::Call` with the driver's `ThrottleBackoff`, because `Poll` would return the caller's own completions.

