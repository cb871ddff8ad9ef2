"""Programs and the local simulator."""

from typing import Any

import pytest
from cli_runner import COUNTER_SOURCE

import capsule

COUNTER = capsule.Program(COUNTER_SOURCE)


def test_memory_persists_and_each_stage_is_traced() -> None:
    simulator = capsule.Simulator([capsule.Table(16)])
    simulator.write_word(0, 3, 40)
    result = simulator.run(COUNTER, {"amount": 2, "index": 3})
    assert COUNTER.name_results(result.results) == {"total": 42}
    assert result.trace == (capsule.TraceStep(0, 0, 0, 3, 40, 42),)
    assert "counts[3]" in COUNTER.format_trace(result.trace)
    assert simulator.read_word(0, 3) == 42
    assert simulator.run(COUNTER, [16, 1]).status == "index_out_of_range"


def test_wide_arguments_time_and_forward() -> None:
    program = capsule.Program(
        ".argument key[2]\n.result pair[2]\nadd pair.0, key.0, key.1\ntime pair.1\nforward 5"
    )
    simulator = capsule.Simulator([capsule.Table(1)])
    simulator.set_time(77)
    result = simulator.run(program, {"key": (2**64 - 1, 3)})
    assert (result.status, result.endpoint_index) == ("forwarded", 5)
    assert program.name_results(result.results) == {"pair": (2, 77)}


def test_encoding_round_trip() -> None:
    decoded = capsule.Program.decode(COUNTER.encode())
    assert capsule.Program(decoded.disassemble()).encode() == COUNTER.encode()
    with pytest.raises(capsule.InvalidArgumentError):
        capsule.Program.decode(b"\x01garbage")
    with pytest.raises(ValueError, match="line 2"):
        capsule.Program("reply\nfrobnicate")


@pytest.mark.parametrize(
    ("arguments", "error_type", "expected"),
    [
        ([1], ValueError, "takes 2 argument words"),
        ([1, -1], ValueError, "from 0 to"),
        ([1, 2**64], ValueError, "from 0 to"),
        ([1, 2.0], TypeError, "float"),
        (5, TypeError, "not iterable"),
        ({"index": 1}, ValueError, '"amount" is missing'),
        ({"index": [1, 2], "amount": 1}, ValueError, "needs 1 words"),
        ({"index": 1, "amount": 1, "extra": 1}, ValueError, "declares 2"),
    ],
)
def test_bad_arguments(arguments: Any, error_type: type[Exception], expected: str) -> None:
    with pytest.raises(error_type, match=expected):
        capsule.Simulator([capsule.Table(16)]).run(COUNTER, arguments)


def test_missing_profile() -> None:
    with pytest.raises(capsule.NotFoundError, match="capsule up") as error:
        capsule.Client("/nonexistent/profile.toml")
    assert error.value.code == "not_found"
