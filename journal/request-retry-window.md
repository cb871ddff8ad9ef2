# A retry could run twice

A cell kept its newest 8 MiB of results: about 35,000, or 6,000 for allocations with 64 endpoints. The
client retries for 10 s plus its queue timeout. So above 3,500 changes/s, or at 600/s with large specs, a
retry could miss its result and run again. Refusals count too, so one tenant could cause that for the
others. A second create leaks an allocation, and a second resize undoes a later one.

| Option | Verdict |
|---|---|
| Keep more results | Moves the rate at which it happens, and slows every takeover |
| Keep results for a fixed time, and refuse changes when the log is full | Caps the throughput, and a queue timeout can exceed any fixed time |
| Keep only a hash of each older key | 16 bytes for each result, but still a fixed window |
| A timestamp in the request ID | Depends on the clients' clocks, and users choose their own IDs |
| Send the request's age with each attempt, and refuse one that is older than the log | Chosen: exact for any timeout, with no more memory |

The age alone would turn retries into errors on a busy cell, so results also last 12 s, up to 32 MiB. At
2,000 changes/s that adds nothing to the 8 MiB.

An allocation takes only its last 256 results to another cell, so its record keeps the time from which they
are complete. The first version used the time of the move, plus the allowance for clock skew. That refused
every new change of a busy allocation for a second after it moved. It now uses the time of the newest
result left behind, without the allowance.
