"""Writes a ctest file with one test for each fault case.

Usage: write_ctest_file.py BUILD_DIRECTORY OUTPUT_FILE
"""

import sys
from pathlib import Path

import pytest

# A case mostly waits for timeouts and uses less than half a core, so by default it counts as one
# processor and may run on any.
SHARED_PROPERTIES = "LABELS faults"
OWN_CORES_PROPERTIES = "LABELS realtime PROCESSORS 4 PROCESSOR_AFFINITY TRUE"
TEST_TEMPLATE = """\
add_test([==[{name}]==] [==[{python}]==] -m pytest -q -p no:cacheprovider [==[{case}]==])
set_tests_properties([==[{name}]==] PROPERTIES {properties} TIMEOUT 600
  SKIP_RETURN_CODE 77 SKIP_REGULAR_EXPRESSION "\\n1 skipped" ENVIRONMENT [==[{environment}]==])
"""


def format_properties(item):
    own_cores = item.get_closest_marker("own_cores")
    properties = OWN_CORES_PROPERTIES if own_cores else SHARED_PROPERTIES
    if own_cores and "lock" in own_cores.kwargs:
        return f"{properties} RESOURCE_LOCK {own_cores.kwargs['lock']} COST 100"
    return f"{properties} COST {100 if item.get_closest_marker('long') else 1}"


class CaseWriter:
    def pytest_collection_finish(self, session):
        build_directory, output_file = sys.argv[1:]
        environment = [
            f"PYTHONPATH={build_directory}/python",
            "PYTHONDONTWRITEBYTECODE=1",
            f"CAPSULE_BINARY_DIRECTORY={build_directory}/bin",
            f"CAPSULE_TEST_BINARY_DIRECTORY={build_directory}/test-bin",
        ]
        tests = [
            TEST_TEMPLATE.format(
                name=item.nodeid.removeprefix("tests/"),
                python=sys.executable,
                case=f"{item.path}::{item.name}",
                properties=format_properties(item),
                environment=";".join(environment),
            )
            for item in session.items
        ]
        Path(output_file).write_text("".join(tests))


if __name__ == "__main__":
    arguments = ["--collect-only", "-qqq", "-p", "no:cacheprovider", str(Path(__file__).parent)]
    sys.exit(pytest.main(arguments, [CaseWriter()]))
