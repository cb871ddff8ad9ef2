"""scripts/check_required_tests.py, on the results of a real ctest run."""

import subprocess
from pathlib import Path

import pytest

SCRIPT = Path(__file__).resolve().parents[2] / "scripts/check_required_tests.py"
CTEST_FILE = """
add_test(Passed.a true)
add_test(ByCode.a true)
add_test(ByCode.b sh -c "exit 77")
add_test(ByOutput.a echo SKIPPED)
add_test(History.inconclusive sh -c "echo SKIPPED && exit 75")
add_test(History.unsupported sh -c "exit 77")
set_tests_properties(ByCode.b History.unsupported PROPERTIES SKIP_RETURN_CODE 77)
set_tests_properties(ByOutput.a History.inconclusive PROPERTIES SKIP_REGULAR_EXPRESSION SKIPPED)
"""


@pytest.mark.parametrize(
    ("prefix", "expected_error"),
    [
        ("Passed.", ""),
        ("ByCode.", "ByCode.b did not run"),
        ("ByOutput.", "ByOutput.a did not run"),
        ("History.inconclusive", ""),
        ("History.unsupported", "History.unsupported did not run"),
        ("Renamed.", "no test name starts with Renamed."),
    ],
)
def test_fails_for_a_skipped_or_missing_test(tmp_path, prefix, expected_error):
    (tmp_path / "CTestTestfile.cmake").write_text(CTEST_FILE)
    subprocess.run(["ctest", "--test-dir", tmp_path, "--output-junit", "results.xml"], check=True)
    command = [SCRIPT, tmp_path / "results.xml", prefix]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr.strip()) == (bool(expected_error), expected_error)
