"""Attributes the instructions of a callgrind profile to the project's source files."""

import re
import subprocess
from collections import Counter
from pathlib import Path

# The format that parse_costs reads.
CALLGRIND_COMMAND = [
    "valgrind",
    "--tool=callgrind",
    "--quiet",
    "--fair-sched=yes",
    "--dump-instr=yes",
    "--dump-line=no",
    "--compress-pos=no",
    "--compress-strings=no",
]
# Code of the standard library or of src/common/base counts for the file that inlines it.
PROJECT_FILE = re.compile(
    r".*/(src/(?!common/base/)(?:common|libcapsule|capsule-\w+)/.*|include/capsule/.*):"
)


def parse_costs(profile: Path, program: Path) -> Counter[int]:
    """Returns the instructions by address in `program`, with its calls into shared libraries."""
    costs: Counter[int] = Counter()
    is_in_program = is_callee_in_program = is_call = False
    for line in profile.read_text().splitlines():
        if line.startswith("0x"):
            address, count = line.split()
            if is_in_program and not (is_call and is_callee_in_program):
                costs[int(address, 16)] += int(count)
            is_call, is_callee_in_program = False, is_in_program
        elif line.startswith("ob="):
            is_in_program = is_callee_in_program = Path(line[3:]).name == program.name
        elif line.startswith("cob="):
            is_callee_in_program = Path(line[4:]).name == program.name
        elif line.startswith("calls="):
            is_call = True
    return costs


def attribute_costs(costs: Counter[int], program: Path) -> Counter[str]:
    """Returns `costs` by the innermost project file of each address, or else its innermost one."""
    output = subprocess.run(
        ["addr2line", "--addresses", "--inlines", "--exe", program],
        input="\n".join(map(hex, costs)),
        text=True,
        capture_output=True,
        check=True,
    ).stdout
    file_costs: Counter[str] = Counter()
    for address, frames in re.findall(r"^(0x\w+)\n((?:(?!0x).*\n)*)", output, re.MULTILINE):
        match = PROJECT_FILE.search(frames)
        file_costs[match[1] if match else Path(frames.split(":")[0]).name] += costs[
            int(address, 16)
        ]
    return file_costs
