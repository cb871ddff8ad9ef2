"""Creates and growths that first reach an allocator whose fleet file lacks an added cell."""

from harness import check_promise, make_request_id, make_spec, start_fleet, wait_until


def add_cell_on_first_allocator(fleet):
    fleet.switches["s2"] = {"rack": 1, "cell": 1}
    fleet.write_fleet_file()
    fleet.terminate("a1")
    fleet.start("a1", "s2")
    wait_until(lambda: fleet.fetch_http("a1", "/switches/2/healthz")[0] == 200)


def repeat_while_unavailable(api, method, **fields):
    def try_once():
        result = api.try_call(method, **fields)
        return result.code != "UNAVAILABLE" and [result]

    return wait_until(try_once)[0]


def test_create_continues_in_the_added_cell():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("acme")
    fleet.connect_api().create_allocation(65536, 20)
    add_cell_on_first_allocator(fleet)
    request = {"spec": make_spec(), "request_id": make_request_id()}

    first = fleet.connect_api("a2", profile).try_call("CreateAllocation", **request)
    assert first.code == "UNAVAILABLE"

    api = fleet.connect_api("a1", profile)
    second = repeat_while_unavailable(api, "CreateAllocation", **request)
    check_promise(second.ok, f"the retry got {second}")


def test_growth_continues_in_the_added_cell():
    fleet = start_fleet(1)
    profile = fleet.create_tenant("acme")
    fleet.connect_api().create_allocation(40000, 20)
    allocation = fleet.connect_api("a2", profile).create_allocation(128, 20)
    add_cell_on_first_allocator(fleet)
    request = {"allocation_id": allocation.id, "row_counts": [40000]}
    request["request_id"] = make_request_id()

    first = fleet.connect_api("a2", profile).try_call("ResizeAllocation", **request)
    assert first.code == "UNAVAILABLE"
    for node in ("a2", "a3"):
        fleet.terminate(node)
        fleet.start(node)
        wait_until(lambda node=node: fleet.fetch_http(node, "/readyz")[0] == 200)

    api = fleet.connect_api("a1", profile)
    second = repeat_while_unavailable(api, "ResizeAllocation", **request)
    check_promise(second.ok, f"the retry got {second}")


def test_create_runs_once_if_the_added_cell_is_the_home_cell():
    fleet = start_fleet(1)
    add_cell_on_first_allocator(fleet)
    # Consecutive tenants get different home cells.
    for name in ("first", "second"):
        profile = fleet.create_tenant(name)
        request = {"spec": make_spec(), "request_id": make_request_id()}
        api = fleet.connect_api("a1", profile)
        assert repeat_while_unavailable(api, "CreateAllocation", **request).ok

        fleet.connect_api("a2", profile).try_call("CreateAllocation", **request)

        allocation_count = len(api.list_allocations())
        check_promise(allocation_count == 1, f"one request made {allocation_count} allocations")
