"""Builds Go programs that use the package in go/."""

import os
import subprocess
from pathlib import Path

from harness.processes import BINARY_DIRECTORY

GO_DIRECTORY = Path(__file__).parents[3] / "go"


def build_go_program(source):
    """Returns the path of the program, in the current directory."""
    Path("main.go").write_text(source)
    module = f"module tenant\ngo 1.19\nrequire capsule v0.0.0\nreplace capsule => {GO_DIRECTORY}\n"
    Path("go.mod").write_text(module)
    environment = os.environ | {
        "CGO_CFLAGS": "-O0",
        "GOCACHE": str(Path("go-cache").absolute()),
        "GOPATH": str(Path("go").absolute()),
        "PKG_CONFIG_PATH": str(BINARY_DIRECTORY.parent / "lib/pkgconfig"),
    }
    subprocess.check_call(["go", "build", "-p=1", "-buildvcs=false"], env=environment)
    return Path("tenant").absolute()
