"""Elastic surplus causes no refusal, and shrinks only for a request that is granted."""

from harness import (
    STAGE_COUNT,
    STAGE_WORDS,
    check_promise,
    make_request_id,
    make_spec,
    poll_until,
    run_in_background,
    start_fleet,
    wait_until,
)
from placement_setup import create_elastic_allocation, get_row_count, slow_down_switch


def start_fleet_with_surplus():
    fleet = start_fleet(1, allocator_count=1)
    owner = fleet.connect_api(profile=fleet.create_tenant("owner", "--quota-words", 0))
    return fleet, create_elastic_allocation(owner, rack=0, expected_row_count=STAGE_WORDS)


def test_burst_of_queued_creates_is_not_refused_during_a_shrink():
    fleet, _ = start_fleet_with_surplus()
    tenants = [fleet.connect_api(profile=fleet.create_tenant(f"t{index}")) for index in range(10)]
    for api in tenants:
        api.call("GetAllocators")

    slowdown = run_in_background(slow_down_switch, fleet, "s1", pause_s=0.1, duration_s=3)
    # The admission queue holds 256 requests for each tenant. The creates take 73% of the switch.
    calls = [
        api.start_call("CreateAllocation", spec=make_spec(384), queue_timeout_ms=12_000)
        for api in tenants * 250
    ]
    slowdown.result()

    errors = {str(result) for call in calls if not (result := call.wait_for_result()).ok}
    check_promise(not errors, f"the surplus has room, but creates got {sorted(errors)[:3]}")


def test_cancelled_create_shrinks_no_elastic_allocation():
    fleet, elastic = start_fleet_with_surplus()
    api = fleet.connect_api()
    api.call("GetAllocators")
    request_id = make_request_id()

    # The create waits for the shrink while the switch is paused.
    fleet.pause("s1")
    spec = make_spec(STAGE_WORDS // 2, STAGE_COUNT)
    create = api.start_call(
        "CreateAllocation", request_id=request_id, spec=spec, queue_timeout_ms=20_000
    )
    poll_until(lambda: api.get_state(elastic.id) == "RESIZING", 2, interval_s=0.01)
    api.start_call("CancelRequest", request_id=request_id)
    poll_until(create.is_done, 2, interval_s=0.01)
    fleet.resume("s1")

    result = create.wait_for_result()
    wait_until(lambda: api.get_state(elastic.id) == "SERVING", 60)
    row_count = get_row_count(api, elastic.id)
    check_promise(
        result.ok or row_count == STAGE_WORDS,
        f"the create got {result}, but shrank {STAGE_WORDS} rows to {row_count}",
    )
