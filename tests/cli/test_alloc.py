"""capsule alloc and capsule run, on a cluster."""

import json
import os
import signal
import time
from pathlib import Path

import pytest
from cli_runner import NOTICE_TIMEOUT_S, CliRunner, wait_until


def test_life_cycle(cluster: CliRunner) -> None:
    created = cluster.run_json("alloc create hits")
    assert (created["tenant"], created["state"], created["epoch"]) == ("default", "serving", 1)
    assert "token" not in created
    assert cluster.run_json("run count.asm -a hits 5 7")["results"] == {"total": 7}

    assert cluster.run_json("alloc resize hits --rows 5000")["word_count"] == 5000
    moved = cluster.run_json(f"alloc move {created['id']}")
    assert moved["moved"] and moved["switch_id"] != created["switch_id"]
    token = cluster.run_json("alloc show hits --show-token")["token"]
    cluster.run("alloc update hits --rotate-token --endpoint 127.0.0.1:9")
    shown = cluster.run_json("alloc show hits --show-token")
    assert shown["token"] != token and shown["endpoints"] == ["127.0.0.1:9"]
    assert "in stage" in cluster.run("alloc show hits")[0]

    traced = cluster.run_json("run count.asm -a hits 5 1 --trace")
    assert (traced["trace"][0]["old_value"], traced["version"]) == (7, shown["version"])
    assert created["id"] in cluster.run("alloc list")[0]
    cluster.run("alloc delete hits")
    assert "not_found" in cluster.run_failing(f"alloc show {created['id']}")


def test_tables_and_racks(cluster: CliRunner) -> None:
    created = cluster.run_json(
        "alloc create --table name=a,policy=sketch,rows=300,arrays=2 --table rows=5 --rack 2"
    )
    assert created["rack"] == 2
    resized = cluster.run_json(f"alloc resize --rows 600,6 {created['id']}")
    assert resized["tables"] == [
        {"name": "a", "policy": "sketch", "row_count": 600, "array_count": 2},
        {"name": "", "policy": "direct", "row_count": 6, "array_count": 1},
    ]


def test_names_and_request_ids(cluster: CliRunner) -> None:
    assert "capsule request-id" in cluster.run_failing("alloc create twin --request-id one")
    create = f"alloc create twin --request-id {cluster.run_json('request-id')['request_id']}"
    first = cluster.run_json(create)
    assert cluster.run_json(create)["id"] == first["id"]
    cluster.run("alloc create twin")
    assert "2 allocations have the name" in cluster.run_failing("alloc delete twin")
    assert "capsule alloc list" in cluster.run_failing("alloc delete absent")
    assert "16-digit ID" in cluster.run_failing(f"alloc delete {first['id'].lstrip('0')}")
    hexadecimal = cluster.run_json("alloc create deadbeefdeadbeef")
    assert cluster.run_json("alloc show deadbeefdeadbeef")["id"] == hexadecimal["id"]


def test_snapshot_load_and_clear(cluster: CliRunner) -> None:
    largest = 2**64 - 1
    cluster.run("alloc create saved --rows 3")
    cluster.run(f"run count.asm -a saved 1 {largest}")
    assert "cannot create" in cluster.run_failing("alloc snapshot saved --clear -o absent/s.json")
    cluster.run("alloc snapshot saved --clear -o saved.json")
    assert cluster.run_json("alloc snapshot saved")["arrays"] == [[0, 0, 0]]
    assert cluster.run_json("run count.asm --snapshot saved.json 1 0")["words"] == [largest]
    cluster.run("alloc load saved saved.json")
    assert cluster.run_json("alloc snapshot saved")["arrays"] == [[0, largest, 0]]
    assert "data_loss" in cluster.run_failing("alloc clear saved --epoch 2")

    text = (cluster.directory / "saved.json").read_text()
    (cluster.directory / "rounded.json").write_text(text.replace(str(largest), "1.8e19"))
    assert "arrays[0][1]" in cluster.run_failing("alloc load saved rounded.json")
    cluster.run("alloc resize saved --rows 4")
    assert "to match the file" in cluster.run_failing("alloc load saved saved.json")
    cluster.run("alloc clear saved")
    assert cluster.run_json("alloc snapshot saved")["arrays"] == [[0, 0, 0, 0]]


def test_failed_output_of_a_clearing_snapshot_loses_nothing(
    cluster: CliRunner, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def read_recovery_file(errors: str) -> object:
        return json.loads(Path(errors.split("the snapshot is in ")[1].strip()).read_text())[
            "arrays"
        ]

    monkeypatch.setenv("TMPDIR", str(tmp_path))
    cluster.run("alloc create only_copy --rows 2")
    cluster.run("run count.asm -a only_copy 1 7")
    assert "is a directory" in cluster.run_failing("alloc snapshot only_copy --clear -o .")
    assert cluster.run_json("alloc snapshot only_copy -o -")["arrays"] == [[0, 7]]
    errors = cluster.run_on_full_disk("alloc snapshot only_copy --clear")
    assert read_recovery_file(errors) == [[0, 7]]

    cluster.run("run count.asm -a only_copy 0 9")
    reader, writer = os.pipe()
    os.close(reader)
    with cluster.start("alloc snapshot only_copy --clear", writer) as snapshot:
        os.close(writer)
        assert read_recovery_file(snapshot.communicate()[1]) == [[9, 0]]


def test_watch_ends_when_its_reader_exits(cluster: CliRunner) -> None:
    created = cluster.run_json("alloc create")
    with cluster.start(f"alloc watch {created['id']}") as watch:
        assert watch.stdout and created["id"] in watch.stdout.readline()
        watch.stdout.close()
        watch.wait(timeout=30)


def test_queued_request_is_cancelled_or_granted(cli: CliRunner) -> None:
    def wait_until_queued() -> None:
        wait_until(lambda: cli.run_json("status")["cells"][0]["queued_request_count"] == 1)

    with cli.start_cluster("--switches 1 --allocators 1"):
        cli.run("alloc create whole --rows 65536 --arrays 20")
        assert "resource_exhausted" in cli.run_failing("alloc create")
        with cli.start("alloc create --queue-timeout 60 --json") as cancelled:
            wait_until_queued()
            cancelled.send_signal(signal.SIGINT)
            assert json.loads(cancelled.communicate()[0])["error"]["code"] == "cancelled"
        with cli.start("alloc create --queue-timeout 60 --json") as granted:
            wait_until_queued()
            assert granted.stderr and "waiting for memory" in granted.stderr.readline()
            cli.run("alloc delete whole")
            assert json.loads(granted.communicate()[0])["state"] == "serving"
        assert len(cli.run_json("alloc list")["allocations"]) == 1


def test_watch_reports_a_loss(own_cluster: CliRunner) -> None:
    created = own_cluster.run_json("alloc create")
    with own_cluster.start("alloc watch --json --duration 30") as watch:
        assert watch.stdout
        events = map(json.loads, watch.stdout)
        assert next(events)["allocation"]["id"] == created["id"]
        own_cluster.run(f"fault kill switch:{created['switch_id']}")
        kill_time_s = time.time()
        loss = next(event for event in events if event.get("notice", {}).get("kind") == "lost")
    assert loss["notice"]["epoch"] == 2
    assert loss["unix_time_ms"] / 1000 - kill_time_s < NOTICE_TIMEOUT_S


def test_memory_command_names_a_lost_allocation(own_cluster: CliRunner) -> None:
    created = own_cluster.run_json("alloc create confined --rack 0")
    own_cluster.run(f"fault kill switch:{created['switch_id']}")
    wait_until(lambda: own_cluster.run_json("alloc show confined")["state"] == "lost")
    assert "is lost" in own_cluster.run_failing("alloc snapshot confined --timeout 2")


def test_no_quorum_gives_the_request_id_to_repeat(own_cluster: CliRunner) -> None:
    own_cluster.run("fault kill allocator:1 allocator:2")
    error = own_cluster.run_failing("alloc create --timeout 0.5")
    assert error.startswith("unavailable") and "--request-id" in error
    own_cluster.run("fault kill allocator:3")
    assert "retrying for up to" in own_cluster.run("alloc list --timeout 2", exit_code=1)[1]
