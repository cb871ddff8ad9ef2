"""A switch ID belongs to one cell."""

from harness import check_promise, known_bug, start_fleet


@known_bug("B287", is_deterministic=False)
def test_concurrent_additions_register_a_switch_id_in_one_cell():
    api = start_fleet(4, cell_count=2).connect_api()
    api.call("GetFleetStatus")
    calls = []
    for cell in (0, 1):
        ip = f"127.77.3.{cell + 1}"
        spec = {"id": 9, "cell": cell, "data_address": f"{ip}:7410", "node_address": f"{ip}:7411"}
        calls.append(api.start_call("ChangeSwitch", action="ACTION_ADD", spec=spec))

    results = [call.wait_for_result() for call in calls]

    assert any(result.ok for result in results), results
    check_promise(not all(result.ok for result in results), "both cells registered switch 9")
