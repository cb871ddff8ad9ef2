# B1238: a load that took over 1 s to reach its switch was repeated until the path collapsed

Found by the tester of limits, with `tc tbf` between the allocators and the switches.

**Symptom.** Of 16 concurrent loads of 10 MiB over one link of 1 Gbit/s, 5 to 7 failed after 10 s, and over 1,200 MiB
were sent. One load at 100 Mbit/s never ended. It delayed a neighbor's resizes by 7 s, and a loss notice by 6.6 s.

**Cause.** The relay's timeout of 1 s began when it queued the command. Each repeat waited behind the earlier copies, whose
answers no longer counted.

**Fix.** The bus reports a message's `SendProgress`: every 50 ms it checks how many bytes the peer has acknowledged,
including those in the kernel's buffer. The timeout runs from the last progress of the command, or of the bytes ahead of it.
Progress is dated to the start of its interval, so a silent switch is left after 1 s as before. Repeats and their
deduplication by request ID are unchanged.

A timeout that grows with the size was rejected: it needs an assumed rate, and delays the retry after a switch fails.

| Case | Before | After |
|---|---|---|
| 16 loads at 1 Gbit/s | 5 to 7 fail, 1,220 MiB | All succeed in 4.0 s, 374 MiB |
| One load at 100 Mbit/s | No answer in 20 s, 227 MiB | 1.7 s, 29 MiB |
| The neighbor's slowest resize | 7 s | 0.7 s |
| The loss notice of another switch | 6.6 s | 1.3 s |

**Test.** `test_load_is_not_repeated_while_it_is_in_transit`, which failed without the fix, and
`MessageBusTest.ReportsProgressUntilTheMessageHasArrived`.

**Cost.** One small heap allocation for each command, and one `ioctl` every 50 ms for a connection with commands in transit.

## Still open: B1295

The client cannot see the progress between a replica and the switch. After 400 ms it hedges, so each replica sends one
copy, and the switch's `Configure` waits behind it. A longer hedge delay for large calls would slow their failover. The fix
is a progress signal from the replica, a change of the protocol that was not attempted.
`test_only_one_allocator_sends_the_load` is its expected failure.
