"""docs/known-issues.md lists every bug that a test expects."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_each_expected_failure_is_a_known_issue():
    sources = [path.read_text() for path in ROOT.glob("tests/faults/**/test_*.py")]
    marked_ids = set(re.findall(r'known_bug\(\s*"([BK]\d+)"', "".join(sources)))
    section = (ROOT / "docs/known-issues.md").read_text()
    id_cells = re.findall(r"^\|([^|]*)\|", section, re.MULTILINE)
    listed_ids = set(re.findall(r"\b[BK]\d+\b", " ".join(id_cells)))
    assert marked_ids
    assert marked_ids - listed_ids == set()
