"""Creates and growths through allocators whose fleet files lack an added cell."""

from harness import check_promise, make_request_id, make_spec, start_fleet


def add_cell(fleet):
    fleet.switches["s2"] = {"rack": 1, "cell": 1}
    fleet.write_fleet_file()
    fleet.start("s2")
    fleet.run_cli("switch", "add", 2, "--fleet", fleet.fleet_path, "--no-fill")
    fleet.wait_until_ready()


def test_create_continues_in_the_added_cell():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("acme")
    fleet.connect_api().create_allocation(65536, 20)
    add_cell(fleet)
    request = {"spec": make_spec(), "request_id": make_request_id()}

    first = fleet.connect_api("a2", profile).try_call("CreateAllocation", **request)
    check_promise(first.ok, f"the call got {first}")

    api = fleet.connect_api("a1", profile)
    second = api.try_call("CreateAllocation", **request)
    check_promise(second.value == first.value, f"the retry got {second}")


def test_growth_continues_in_the_added_cell():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("acme")
    fleet.connect_api().create_allocation(40000, 20)
    allocation = fleet.connect_api("a2", profile).create_allocation(128, 20)
    add_cell(fleet)
    request = {"allocation_id": allocation.id, "row_counts": [40000]}
    request["request_id"] = make_request_id()

    first = fleet.connect_api("a2", profile).try_call("ResizeAllocation", **request)
    check_promise(first.ok, f"the call got {first}")

    api = fleet.connect_api("a1", profile)
    second = api.try_call("ResizeAllocation", **request)
    check_promise(second.value == first.value, f"the retry got {second}")
