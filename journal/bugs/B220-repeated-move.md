# B220: a repeated move lost its result after a quota change

**Found by** the independent tester who checks recorded histories. It got `UNKNOWN` or `CANCELLED`.

## Cause

The front end refused the move by the tenant's current quota, before any cell had looked for its result. It did the same for a removed switch.

## Fix

The allocation's cell decides both refusals, and stores them like any result.

## Test

`test_repeated_move_gets_its_first_result_after_a_quota_change` in
`tests/faults/test_requests_during_moves.py` fails without the fix.

## Cost

A leader of 0.2.0 refuses such a move out of its cell with `RESOURCE_EXHAUSTED` instead of `FAILED_PRECONDITION`.
