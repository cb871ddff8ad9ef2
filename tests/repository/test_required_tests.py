"""scripts/check_required_tests.py, on the results of a real ctest run."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts/check_required_tests.py"
TEST_TEMPLATE = """
add_test({name} sh -c "{command}")
set_tests_properties({name} PROPERTIES SKIP_RETURN_CODE 77 SKIP_REGULAR_EXPRESSION SKIPPED)
"""
INCONCLUSIVE = "echo SKIPPED && exit 75"
VECTOR_TEST = "ModelTest.GroupsEqualSerialExecutionWithAvx"


@pytest.mark.parametrize(
    ("commands", "prefix", "expected_error"),
    [
        ({}, "Passed.", ""),
        ({}, "Renamed.", "no test name starts with Renamed."),
        ({"Failed.a": "echo cause && exit 1"}, "Passed.", "cause\nFailed.a failed"),
        ({"ByCode.a": "exit 77"}, "Passed.", "ByCode.a did not run"),
        ({"ByOutput.a": "echo SKIPPED"}, "Passed.", "ByOutput.a did not run"),
        ({f"{VECTOR_TEST}512": "echo SKIPPED"}, "Passed.", ""),
        ({f"{VECTOR_TEST}2": "echo SKIPPED"}, "Passed.", f"{VECTOR_TEST}2 did not run"),
        ({"History.unsupported": "exit 77"}, "History.", "History.unsupported did not run"),
        ({f"History.{index}": INCONCLUSIVE for index in range(8)}, "History.", ""),
        (
            {f"History.{index}": INCONCLUSIVE for index in range(9)},
            "History.",
            "9 history scenarios were inconclusive",
        ),
    ],
)
def test_fails_for_a_failed_skipped_or_missing_test(tmp_path, commands, prefix, expected_error):
    tests = ({"Passed.a": "true"} | commands).items()
    text = "".join(TEST_TEMPLATE.format(name=name, command=command) for name, command in tests)
    (tmp_path / "CTestTestfile.cmake").write_text(text)
    subprocess.run(["ctest", "--test-dir", tmp_path, "--output-junit", "results.xml"])
    (tmp_path / "cpuinfo").write_text("flags : avx2 bmi1 bmi2")
    command = [SCRIPT, tmp_path / "results.xml", prefix, "--cpuinfo", tmp_path / "cpuinfo"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr.strip()) == (bool(expected_error), expected_error)
