# B231: a repeated switch removal got `UNKNOWN`

**Found by** the independent reviewer of earlier fixes. The fleet had two cells.

## Cause

The front end refused the request by the current switches before it looked for a stored result.

## Fix

It looks for the result first. A request that the front end itself has refused is stored as cancelled, with the refusal beside it, which its repeats get. Storing only the refusal
would let `RESOURCE_EXHAUSTED` start an attempt in the next cell. Release 0.2.0 still answers `CANCELLED`.

## Test

`test_repeated_change_of_a_switch_gets_its_result_on_every_replica` in
`tests/faults/test_request_results.py` fails without the fix, as does
`test_refusal_of_the_front_end_is_repeated_after_its_reason_is_gone`. `LateCopyTest.ARequestThatOneReplicaRefusedDoesNotRunLater` had expected `CANCELLED`, and now expects the first refusal.

## Cost

None.
