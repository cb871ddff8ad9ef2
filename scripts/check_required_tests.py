#!/usr/bin/python3
"""Fails if a test failed or was skipped, or if ctest ran none with one of the given name prefixes.

Some tests skip themselves where the kernel refuses ptrace or a network namespace. That suits a
developer's machine, but in CI it would leave the promises unchecked. A few history scenarios may
be inconclusive, and are only listed.
"""

import argparse
import sys
from pathlib import Path
from xml.etree import ElementTree

# The flags in /proc/cpuinfo that each test's interpreter needs.
AVX2_FLAGS = {"avx2", "bmi1", "bmi2"}
AVX512_FLAGS = AVX2_FLAGS | {"avx512f", "avx512dq", "avx512vl", "avx512bw"}
REQUIRED_CPU_FLAGS = {
    "ModelTest.GroupsEqualSerialExecutionWithAvx2": AVX2_FLAGS,
    "ModelTest.GroupsEqualSerialExecutionWithAvx512": AVX512_FLAGS,
}
MAX_INCONCLUSIVE_COUNT = 8
MAX_OUTPUT_LENGTH = 7000


def shorten_output(output: str) -> str:
    """Keeps both ends: pytest reports the cause before the logs, and GoogleTest after them."""
    if len(output) <= MAX_OUTPUT_LENGTH:
        return output
    return f"{output[: MAX_OUTPUT_LENGTH // 2]}\n[...]\n{output[-MAX_OUTPUT_LENGTH // 2 :]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", help="the file from `ctest --output-junit`")
    parser.add_argument("prefixes", nargs="+")
    parser.add_argument("--cpuinfo", type=Path, default="/proc/cpuinfo")
    arguments = parser.parse_args()
    cpu_flags = set(arguments.cpuinfo.read_text().split())
    cases = list(ElementTree.parse(arguments.results).iter("testcase"))
    errors = [
        f"no test name starts with {prefix}"
        for prefix in arguments.prefixes
        if not any(case.attrib["name"].startswith(prefix) for case in cases)
    ]
    inconclusive_count = 0
    for case in cases:
        name = case.attrib["name"]
        skip_by_output = case.find("skipped[@message='SKIP_REGULAR_EXPRESSION_MATCHED']")
        if name.startswith("History.") and skip_by_output is not None:
            inconclusive_count += 1
            print(f"{name} was inconclusive: repeat it on an idle machine")
        elif skip_by_output is not None and REQUIRED_CPU_FLAGS.get(name, set()) - cpu_flags:
            print(f"{name} needs another processor")
        elif case.attrib["status"] == "fail":
            output = shorten_output(case.findtext("system-out", ""))
            errors.append(f"{output}{name} failed")
        elif case.attrib["status"] != "run":
            errors.append(f"{name} did not run")
    if inconclusive_count > MAX_INCONCLUSIVE_COUNT:
        errors.append(f"{inconclusive_count} history scenarios were inconclusive")
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
