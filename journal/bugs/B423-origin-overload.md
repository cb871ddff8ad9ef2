# B423: an overloaded origin answered almost no miss

**Symptom.** With a store of 20 ms and 128 synchronous clients, almost no read succeeded after 2 s, and the backlog outlasted the load.

**Cause.** Requests waited in the socket, oldest first, and the origin read its store for those that had timed out. Writes did the same
among the channel's completions.

**Fix.** The server receives after every 2 ms of store calls, so it knows each request's age. Each request names its channel's timeout,
and is refused once twice the recent service time no longer fits in it. Further attempts of a queued read are ignored.

| Option | Result |
|---|---|
| Drop a read after a fixed 200 ms, since a live client repeats it | 48 reads/s, but one client's `get_many` of 500 keys failed, which had succeeded. Its window keeps more than 200 ms queued |
| Newest first | Not built: it starves clients whose timeout covers the queue |
| Infer the timeout from a client's attempts | Not built: their end shows only after the client has left |
| The timeout as an argument | Chosen for writes. It would add a word to every read |
| The timeout in the low bits of the key's tag, 0 for the default | Chosen for reads, whose capsules are unchanged with the default timeout |

Successful reads in each second with 128 clients, one run each on a busy machine:

| Store | Timeout | Reads/s | The store's limit |
|---|---|---|---|
| 20 ms | 0.3 s | 44 to 49 | 50 |
| 20 ms | 1 s | 41 to 45 | 50 |
| 20 ms | 2 s, 20 s | 46 to 49 | 50 |
| 100 ms | 1 s | 7 to 10 | 10 |

With all five fleets and another test on four cores at once, the store itself made only 47 to 299 calls in 6 s at 20 ms, and with a
timeout of 0.3 s reads fell to 0 to 3 a second.

**Test.** `tests/faults/cache/test_cache_overload.py`. Without the fix the store serves all 500 requests.

**Limit.** A caller of `CacheOrigin` owns the queue of reads. Its writes are covered.
