"""Builds the extension module of the Python package with CMake."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parent


def read_version() -> str:
    """Returns the version in the top-level CMakeLists.txt."""
    text = (SOURCE_DIRECTORY / "CMakeLists.txt").read_text(encoding="utf-8")
    return str(re.findall(r"project\(Capsule VERSION ([0-9.]+)", text)[0])


class BuildWithCMake(build_ext):  # type: ignore[misc]  # setuptools has no stubs.
    """Builds the target capsule_python in a temporary directory."""

    def build_extension(self, extension: Extension) -> None:
        destination = Path(self.get_ext_fullpath(extension.name))
        destination.parent.mkdir(parents=True, exist_ok=True)
        job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", len(os.sched_getaffinity(0)))
        with tempfile.TemporaryDirectory() as directory:
            configure = ["cmake", "-S", str(SOURCE_DIRECTORY), "-B", directory, "-G", "Ninja"]
            options = ["-DCAPSULE_BUILD_TESTS=OFF", f"-DPython_EXECUTABLE={sys.executable}"]
            if not shutil.which("cmake") or subprocess.run([*configure, *options]).returncode:
                sys.exit("CMake failed; run scripts/install-dependencies from the Capsule sources")
            build = ["cmake", "--build", directory, "--target", "capsule_python"]
            subprocess.run([*build, "--parallel", str(job_count)], check=True)
            (module,) = Path(directory, "python", "capsule").glob("_native*.so")
            subprocess.run(["strip", "-o", str(destination), str(module)], check=True)


setup(
    version=read_version(),
    ext_modules=[Extension("capsule._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
)
