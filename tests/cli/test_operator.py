"""capsule tenant, switch, verify and recover."""

from cli_runner import CliRunner, wait_until


def test_tenant_is_confined_to_its_allocations_and_quota(cluster: CliRunner) -> None:
    other = cluster.run_json("alloc create")
    cluster.run("tenant create acme --quota-words 2000 --output-profile acme.toml")
    assert "already_exists" in cluster.run_failing("tenant create acme")
    own = cluster.run_json("--profile acme.toml alloc create")
    listed = cluster.run_json("--profile acme.toml alloc list")["allocations"]
    assert [allocation["id"] for allocation in listed] == [own["id"]]
    assert "quota" in cluster.run_failing("--profile acme.toml alloc create")
    assert "not_found" in cluster.run_failing(f"--profile acme.toml alloc snapshot {other['id']}")
    assert "permission_denied" in cluster.run_failing("--profile acme.toml tenant list")

    updated = cluster.run_json("tenant update acme --max-rate 5000 --rotate-credential")
    assert (updated["quota_words"], updated["max_packets_per_s"]) == (2000, 5000)
    assert "at least 1" in cluster.run_failing("tenant update acme --max-rate 0")
    assert "unauthenticated" in cluster.run_failing("--profile acme.toml alloc list")

    assert "failed_precondition" in cluster.run_failing("tenant delete acme")
    cluster.run(f"alloc delete {own['id']}")
    cluster.run("tenant delete acme")
    assert "acme" not in cluster.run("tenant list")[0]
    assert "not_found" in cluster.run_failing("tenant delete acme")


def test_usage_survives_moves_deletion_and_failover(own_cluster: CliRunner) -> None:
    cli = own_cluster
    cli.run("alloc create hits")
    for _ in range(3):
        cli.run("run count.asm -a hits 0 1 --count 100")
        cli.run("alloc move hits")
    cli.run("alloc delete hits")
    wait_until(lambda: cli.run_json("tenant show default")["usage"]["capsule_count"] == 300)
    usage = cli.run_json("tenant show default")["usage"]
    assert usage["word_hours"] > 0 and usage["word_count"] == 0
    assert isinstance(usage["gap_count"], int)
    cli.run("fault kill allocator:leader")
    assert cli.run_json("tenant delete default")["usage"] == usage


def test_suspended_tenant_can_only_read(cluster: CliRunner) -> None:
    cluster.run("tenant create debtor --output-profile debtor.toml")
    cluster.run("--profile debtor.toml alloc create debts")
    assert cluster.run_json("tenant suspend debtor")["suspended"]
    cluster.run("tenant update debtor --max-rate 5000")
    assert "suspended" in cluster.run("tenant show debtor")[0]
    assert "suspended" in cluster.run_failing("--profile debtor.toml alloc delete debts")
    assert "debts" in cluster.run("--profile debtor.toml alloc list")[0]
    cluster.run("tenant resume debtor")
    cluster.run("--profile debtor.toml alloc delete debts")


def test_control_and_direction_characters_in_names_are_escaped(cluster: CliRunner) -> None:
    controls = "\x9b\u061c\u200f\u202e\u2066"
    name = f"\u00e9{controls}"
    allocation = f"{name}\x1b\x7f"
    outputs = [
        cluster.run(command)[0]
        for command in [
            f"tenant create {name}",
            f"alloc create {allocation} --tenant {name} --table name={allocation}",
            f"alloc show {allocation}",
            f"alloc snapshot {allocation}",
            "--json alloc list",
            f"alloc delete {allocation}",
            f"tenant delete {name}",
        ]
    ]
    outputs.append(cluster.run(f"tenant show {name}", exit_code=1)[1])
    assert not set("".join(outputs)) & set(controls + "\x1b\x7f")
    assert "\u00e9\\xc2\\x9b" in outputs[0]


def test_tenant_profile_cannot_replace_the_operator_profile(cluster: CliRunner) -> None:
    error = cluster.run_failing("tenant create a --output-profile .capsule/profile.toml")
    assert "operator's profile" in error


def test_drain_keeps_contents_and_allows_removal(own_cluster: CliRunner) -> None:
    cli = own_cluster
    switch_id = cli.run_json("alloc create hits")["switch_id"]
    cli.run("run count.asm -a hits 0 9")
    assert "failed_precondition" in cli.run_failing(f"switch remove {switch_id}")
    assert cli.run_json(f"switch drain {switch_id}")["allocation_count"] == 0
    assert cli.run_json("run count.asm -a hits 0 1")["results"] == {"total": 10}

    cli.run(f"switch remove {switch_id}")
    assert switch_id not in [info["id"] for info in cli.run_json("switch list")["switches"]]
    assert "needs --fleet" in cli.run_failing(f"switch add {switch_id}")
    assert cli.run_json(f"switch add {switch_id} --fleet .capsule/fleet.toml")["id"] == switch_id


def test_drain_without_a_destination_stops_waiting(cluster: CliRunner) -> None:
    switch_id = cluster.run_json("alloc create --rack 1")["switch_id"]
    assert "switch add" in cluster.run_failing(f"switch drain {switch_id} --stall-timeout 0.3")
    assert not cluster.run_json(f"switch add {switch_id}")["draining"]


def test_healthy_cluster_verifies_and_needs_no_recovery(cluster: CliRunner) -> None:
    cluster.run("alloc create")
    report = cluster.run_json("verify")
    assert report["ok"] and report["switch_count"] == 4 and report["block_count"] > 0
    assert cluster.run_json("recover") == {"recovered_cells": []}
