"""Results of requests whose allocation has changed cells since."""

from concurrent.futures import ThreadPoolExecutor

from harness import check_promise, make_request_id, start_fleet

EXPORTED_RESULT_COUNT = 256


def test_recent_result_follows_a_busy_allocation_to_another_cell():
    api = start_fleet(4, 2).connect_api()
    record = api.create_allocation()
    target = {"allocation_id": record.id}
    api.call("MoveAllocation", **target, switch_id=5 - record.switch_id)
    resize = target | {"row_counts": [256], "request_id": make_request_id()}
    api.call("ResizeAllocation", **resize)

    def update_metadata(index):
        api.call("UpdateAllocation", **target, metadata=b"%d" % index)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(update_metadata, range(EXPORTED_RESULT_COUNT)))
    api.call("MoveAllocation", **target, switch_id=record.switch_id)

    result = api.try_call("ResizeAllocation", **resize)
    check_promise(result.ok, f"the repeat got {result.code}")
