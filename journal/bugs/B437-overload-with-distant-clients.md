# B437: an overloaded origin answered no distant client in time

**Symptom.** With the fix of B423, a store of 20 ms, 128 synchronous clients and 25 ms of delay for each datagram, no read or write
succeeded after 2 s, although the store ran at its full rate. Found by reading, and measured through a delaying relay.

**Cause.** A FIFO queue that refuses only overdue requests settles just below the limit. Every served request then has only the
policy's margin left, 31 ms of a timeout of 1 s, and any larger delay that the origin cannot see makes every reply late.

**Fix.** An overdue request also sheds those that have used half of their timeout by then. The wait thus cycles between half and all
of the timeout. Nothing more is refused before a request is overdue, nor a request with a longer timeout.

| Option | Verdict |
|---|---|
| Always wait at most half of the timeout | Not built: it refuses bursts that would all be answered in time |
| Keep that limit while refusals continue | Not built: its own refusals would sustain it |
| Shed once for each overdue request | Chosen |

Successes in each of seconds 3 to 6, one run each on a busy machine. The store's limit is 50.

| Delay of a datagram | Reads before | Reads after | Writes before | Writes after |
|---|---|---|---|---|
| At most 0.1 ms | 47 to 49 | 44 to 48 | 49 | 48 to 50 |
| 25 ms | 0 | 26 to 41 | 0 | 43 to 48 |
| 60 ms | Not run | 28 to 41 | Not run | 27 to 42 |

**Test.** `tests/services/cache_overload_policy_test.cc` simulates the queue.

**Limit.** Under sustained overload, a client whose round trip exceeds half of its timeout still gets no reply in time.
