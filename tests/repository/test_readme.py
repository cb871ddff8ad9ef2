"""The README's walk-through, as typed."""

import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_walk_through_keeps_the_count_across_a_resize_and_a_move(tmp_path):
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    script = next(block for block in blocks if "capsule up" in block)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    (tmp_path / "build").symlink_to(Path(os.environ["CAPSULE_BINARY_DIRECTORY"]).parent)
    output = subprocess.check_output(
        ["bash", "-ec", f"unset CAPSULE_PROFILE; trap 'capsule down' ERR\n{script}"],
        cwd=tmp_path,
        text=True,
    )
    assert re.findall(r"total = (\d+)", output) == ["1", "2"]
