# When the leader may declare a switch down

A declaration destroys state. It must follow a crash within about a second, and never follow a problem
on the leader's side. [Exit reports and longer timeouts](crash-and-silence.md) came later.

## First version: silence alone

A switch was down after 750 ms without a heartbeat. Three guards were there from the start:

- Silence counts unanswered probes as well as time, so a stalled leader sees none.
- If most switches are silent, none is declared. That count uses half the timeout; otherwise the first
  switch of a partition would cross the line alone.
- After such an episode the timeout starts again, so that the last switches to return survive.

It failed on 48 separate hosts with a leader link of about 200 Mbit/s. Twelve clients ran `verify` at
once. Each check asked every switch for about 30 KB and asked again every 500 ms, and heartbeats queued
behind the answers. The silent count hovered around half (42, 25, then 24), the grace ran out between two
peaks, and four healthy switches were declared down with 54 allocations.

## Options

| Option | Verdict |
|---|---|
| A longer grace, or a threshold of a quarter | Narrows the window only. In a cell of four racks, a quarter is one rack, whose failure must be announced |
| Witnesses vouch for a switch that they hear | Congestion drops those heartbeats too |
| A witness must confirm the silence | Chosen: a lost message then delays a declaration and never causes one |

Heartbeats now list the subjects that have sent no lease request for 500 ms. A switch asks only its
newest witness set and the leader may not know which that is, so each set needs a witness that reports
it. Without confirmation the timeout is 1.5 s if the witnesses are silent too, and 5 s if they hear the
switch.

The cost: a switch that only the leader cannot reach blocks changes of its allocations for 5 s instead of
750 ms. It serves meanwhile. A crash is announced as before, within 1 s in the scripted fleet.

`verify` was fixed as well: concurrent calls share one check, which asks four switches at a time.

With both fixes, five runs on the same hosts had no false loss and no step-down. Their separate gains
were not measured there. In the scripted fleet the detector alone loses nothing in 20 s at 50, 70, 80 and
90% heartbeat loss.

## A failover in the middle of the timeout

A successor started the 750 ms again. When the leader died 600 to 750 ms after a switch, real clusters
under load gave the notice after 1,810 to 2,059 ms, against a promise of 2 s. The witnesses have been
counting all along, so heartbeats now also list the subjects silent for the full timeout. A new leader
that has not heard a switch for 200 ms declares it down if most of its witnesses say so. The count of
silent switches uses the same 200 ms then; otherwise a leader on the small side of a partition would
believe that side's witnesses before it noticed the partition.

## Choosing witnesses

Taking the next switches in ID order would make the first switch of each rack the witness of twenty
others. Keeping a set until a member dies would leave the first switches to start with witnesses in their
own rack. Rendezvous hashing with a preference for unused racks needs no history, gives every leader the
same answer, and changes few sets when one switch leaves.
