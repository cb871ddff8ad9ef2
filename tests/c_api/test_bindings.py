"""The C library's ABI, and the Go package, whose tests also cover the C functions."""

import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY_DIRECTORY = Path(os.environ["CAPSULE_BINARY_DIRECTORY"])
LIBRARY_DIRECTORY = BINARY_DIRECTORY.parent / "lib"


def run_command(*command, **variables):
    environment = os.environ | {
        "PKG_CONFIG_PATH": str(LIBRARY_DIRECTORY / "pkgconfig"),
        "PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}",
    }
    result = subprocess.run(
        command, cwd=ROOT / "go", env=environment | variables, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_library_exports_exactly_the_functions_of_the_header():
    header = (ROOT / "include/capsule/capsule.h").read_text()
    symbols = run_command(
        "nm", "-D", "--defined-only", "-j", LIBRARY_DIRECTORY / "libcapsule-c.so.1"
    )
    assert set(symbols.split()) == set(re.findall(r"\b(capsule_\w+)\(", header))


def test_structures_keep_their_layout():
    flags = run_command("pkg-config", "--cflags", "capsule").split()
    run_command("cc", "-std=c11", "-fsyntax-only", *flags, Path(__file__).with_name("layout.c"))


def run_c_program(name, cluster, output_directory):
    flags = run_command("pkg-config", "--cflags", "--libs", "capsule").split()
    program = output_directory / name
    run_command("cc", Path(__file__).with_name(f"{name}.c"), *flags, "-pthread", "-o", program)
    return run_command(program, CAPSULE_PROFILE=str(cluster.profile_path))


def test_forked_child_sees_no_operation_of_its_parent(own_cluster, tmp_path):
    assert sorted(run_c_program("forked_child", own_cluster, tmp_path).splitlines()) == [
        "child 9 inherited",
        *(f"parent {tag} endpoint_replied" for tag in (1, 2, 3)),
        "timeout -1",
    ]


def test_store_gets_at_most_thread_count_calls(own_cluster, tmp_path):
    output = run_c_program("store_calls", own_cluster, tmp_path)
    max_call_count, release_count = map(int, output.split())
    assert (max_call_count, release_count) == (2, 2)


def test_go_package(own_cluster, tmp_path):
    variables = {
        "CAPSULE_PROFILE": str(own_cluster.profile_path),
        "GOCACHE": str(tmp_path / "go-cache"),
        "GOPATH": str(tmp_path / "go"),
    }
    assert run_command("gofmt", "-l", ".") == ""
    run_command("go", "vet", **variables)
    output = run_command("go", "test", "-race", "-v", "-timeout", "5m", **variables)
    assert "--- PASS: TestCrashGivesANoticeAndANewEpoch" in output
