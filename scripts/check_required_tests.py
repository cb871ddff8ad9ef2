#!/usr/bin/python3
"""Fails unless ctest ran every test with one of the given name prefixes.

Some tests skip themselves where the kernel refuses ptrace or a network namespace. That suits a
developer's machine, but in CI it would leave the promises unchecked. A history scenario that ran
and was inconclusive is only listed.
"""

import argparse
import sys
from xml.etree import ElementTree


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", help="the file from `ctest --output-junit`")
    parser.add_argument("prefixes", nargs="+")
    arguments = parser.parse_args()
    cases = list(ElementTree.parse(arguments.results).iter("testcase"))
    errors = []
    for prefix in arguments.prefixes:
        required = [case for case in cases if case.attrib["name"].startswith(prefix)]
        if not required:
            errors.append(f"no test name starts with {prefix}")
        for case in required:
            name = case.attrib["name"]
            skip_by_output = case.find("skipped[@message='SKIP_REGULAR_EXPRESSION_MATCHED']")
            if name.startswith("History.") and skip_by_output is not None:
                print(f"{name} was inconclusive: repeat it on an idle machine")
            elif case.attrib["status"] != "run":
                errors.append(f"{name} did not run")
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
