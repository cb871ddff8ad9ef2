# B231: a repeated switch removal got `UNKNOWN`

**Found by** the independent reviewer of earlier fixes. The fleet had two cells.

## Cause

The front end refused the request by the current switches before it looked for a stored result.

## Fix

It looks for the result first. A request that the front end itself has refused is stored as cancelled, so its repeat gets
`CANCELLED` once the reason is gone. It never runs.

## Test

`test_repeated_change_of_a_switch_gets_its_result_on_every_replica` in
`tests/faults/test_request_results.py` fails without the fix.

## Cost

None.
