# B216: a blocked drain kept an idle allocation from expiring

**Found by** the independent tester who checks recorded histories. One with a TTL of 10 s still existed after 40 s.

## Cause

Every rewrite of a record restarted its idle time, and the drain offered it to another cell at least every 8 s.

## Fix

Only a client's change, a new switch and the end of a suspension restart it. Offers, tenant updates and token expiries do not.

## Test

`test_blocked_drain_does_not_restart_the_ttl` in
`tests/faults/test_requests_during_moves.py` fails without the fix.

## Cost

None.
