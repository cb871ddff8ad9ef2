"""capsule rack."""


def test_rack_is_drained_removed_and_added(cli):
    def list_switch_ids(rack):
        switches = cli.run_json("switch list")["switches"]
        return [info["id"] for info in switches if info["rack"] == rack]

    with cli.start_cluster("--switches 6 --racks 3"):
        assert "rack 9 has no registered switch" in cli.run_failing("rack drain 9")
        assert "no switch in" in cli.run_failing("rack add 9 --fleet .capsule/fleet.toml")
        switch_ids = list_switch_ids(1)
        assert len(switch_ids) == 2
        if cli.run_json("alloc create hits")["switch_id"] != switch_ids[1]:
            cli.run(f"alloc move hits --switch {switch_ids[1]}")
        cli.run("run count.asm -a hits 0 9")
        assert "rack drain 1" in cli.run_failing("rack remove 1")
        assert list_switch_ids(1) == switch_ids

        cli.run("alloc create confined --rack 1")
        assert "capsule rack add 1" in cli.run_failing("rack drain 1 --stall-timeout 0.3")
        assert [info["draining"] for info in cli.run_json("rack add 1")["switches"]] == [False] * 2
        cli.run("alloc delete confined")
        drained = cli.run_json("rack drain 1")["switches"]
        assert [(info["draining"], info["allocation_count"]) for info in drained] == [(True, 0)] * 2
        assert cli.run_json("rack remove 1")["removed_switch_ids"] == switch_ids
        assert list_switch_ids(1) == []
        assert cli.run_json("run count.asm -a hits 0 1")["results"] == {"total": 10}
        cli.run("rack add 1 --fleet .capsule/fleet.toml")
        assert list_switch_ids(1) == switch_ids


def test_added_rack_gets_its_share_of_the_allocations(own_cluster):
    cli = own_cluster
    cli.run("rack remove 3")
    for index in range(12):
        constraint = "--rack 0" if index < 4 else ""
        cli.run(f"alloc create table{index} --rows 4096 {constraint}")
        cli.run(f"run count.asm -a table{index} 0 7")
    [info] = cli.run_json("rack add 3 --fleet .capsule/fleet.toml --no-fill")["switches"]
    assert (info["filling"], info["allocation_count"]) == (False, 0)
    added = cli.run_json("rack add 3 --fleet .capsule/fleet.toml")
    # Rack 0 must keep its four, which leaves 3, 3 and 2.
    assert added["switches"][0]["allocation_count"] == 2
    versions = [info["version"] for info in cli.run_json("alloc list")["allocations"]]
    assert sorted(versions) == [1] * 10 + [2] * 2
    for index in range(12):
        assert cli.run_json(f"run count.asm -a table{index} 0 1")["results"] == {"total": 8}
    assert {cli.run_json(f"alloc show table{index}")["rack"] for index in range(4)} == {0}
