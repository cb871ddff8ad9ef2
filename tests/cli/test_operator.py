"""capsule tenant, switch, verify and recover."""

from cli_runner import CliRunner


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
