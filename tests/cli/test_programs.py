"""capsule asm and capsule run, without a cluster."""

import json

import pytest
from cli_runner import COUNTER_SOURCE, CliRunner


def test_binary_disassembles_to_an_equal_program(cli: CliRunner) -> None:
    original = cli.run_json("asm count.asm -o count.bin")
    assert (cli.directory / "count.bin").read_bytes().hex() == original["hex"]
    cli.run("asm -d count.bin -o copy.asm")
    assert cli.run_json("asm copy.asm")["hex"] == original["hex"]
    assert cli.run_json("run count.bin 3 4")["words"] == [4]


def test_output_may_be_standard_output(cli: CliRunner) -> None:
    assert cli.run("asm -d count.asm -o -") == cli.run("asm -d count.asm")


def test_failed_output_fails_the_command(cli: CliRunner) -> None:
    cli.run_on_full_disk("asm count.asm")
    cli.run_on_full_disk("run count.asm 1 1 -n 1000")


@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-be"])
def test_errors_name_the_encoding(cli: CliRunner, encoding: str) -> None:
    (cli.directory / "wide.asm").write_text(COUNTER_SOURCE, encoding)
    assert "UTF-16" in cli.run_failing("asm wide.asm")
    (cli.directory / "wide.toml").write_text("version = 1\n", encoding)
    assert "UTF-16" in cli.run_failing("fleet init wide.toml")
    assert "UTF-16" in cli.run_failing("--profile wide.toml alloc list")


def test_fleet_file_creates_no_directory_named_tilde(cli: CliRunner) -> None:
    (cli.directory / "fleet.toml").write_text(
        'version = 1\nsecrets_directory = "~/secrets"\n[[allocators]]\nid = 1\nhost = "127.0.0.1"\n'
    )
    assert "write the full path" in cli.run_failing("fleet init fleet.toml")
    assert not (cli.directory / "~").exists()
    # An earlier release has created it.
    (cli.directory / "~").mkdir()
    cli.run("fleet init fleet.toml")
    assert (cli.directory / "~/secrets").is_dir()


def test_source_may_have_a_bom_and_crlf(cli: CliRunner) -> None:
    (cli.directory / "windows.asm").write_text(COUNTER_SOURCE, "utf-8-sig", newline="\r\n")
    assert cli.run_json("asm windows.asm") == cli.run_json("asm count.asm")


def test_assembly_error_names_the_file_and_line(cli: CliRunner) -> None:
    (cli.directory / "bad.asm").write_text("reply\nfrobnicate a\n")
    assert "bad.asm: line 2" in cli.run_failing("asm bad.asm")


def test_local_run_keeps_memory_and_traces_each_stage(cli: CliRunner) -> None:
    output, _ = cli.run("run count.asm amount=0x10 index=010 -n 2 --trace --json")
    last = json.loads(output.splitlines()[1])
    assert last["results"] == {"total": 32}
    (step,) = last["trace"]
    assert (step["stage"], step["row"], step["old_value"], step["new_value"]) == (0, 10, 16, 32)


def test_fault_is_reported_with_its_instruction(cli: CliRunner) -> None:
    output, errors = cli.run("run count.asm 8 1 --rows 8 --json", exit_code=1)
    assert json.loads(output)["status"] == "index_out_of_range"
    assert "at instruction 0" in errors


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected"),
    [
        ("run count.asm index=1", 1, "each of: amount"),
        ("run count.asm index=1 index=2", 1, "unknown or repeated"),
        ("run count.asm index=1,2 amount=1", 1, "2 values"),
        ("run count.asm 1", 1, "takes 2 argument words"),
        ("run count.asm 1 18446744073709551616", 1, "unsigned 64-bit"),
        ("run count.asm 1 1 --rows=-1", 2, "not an integer"),
        ("run count.asm 1 1 --table size=3", 1, "unknown key"),
        ("run count.asm 1 1 --policy lru", 1, "direct, sketch, keyed, or, sum"),
        ("run count.asm 1 1 --rows 4000000000", 1, "invalid_argument"),
        ("run count.asm 1 1 --snapshot count.asm", 1, "not a valid file"),
        ("run missing.asm", 1, "cannot open missing.asm"),
        ("asm /dev/zero", 1, "larger than the limit"),
        ("alloc list", 1, "capsule up"),
        ("alloc crate", 2, "create"),
        ("alloc crate", 2, 'unknown subcommand "crate"'),
        ("alloc create caf\udce9", 2, "not UTF-8"),
        ("asm count.asm -o ./count.asm", 1, "would replace the input"),
    ],
)
def test_bad_input_gets_a_specific_error(
    cli: CliRunner, arguments: str, exit_code: int, expected: str
) -> None:
    assert expected in cli.run_failing(arguments, exit_code)
