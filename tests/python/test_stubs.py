"""The stub file against the extension module, and the examples of docs/python.md."""

import ast
import re
import subprocess
import sys
from pathlib import Path

from cli_runner import CliRunner

from capsule import _native

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


def test_stub_declares_every_method_with_its_parameter_names() -> None:
    stub = ast.parse(Path(_native.__file__).with_name("_native.pyi").read_text())
    classes = {node.name: node for node in stub.body if isinstance(node, ast.ClassDef)}
    assert set(classes) == {name for name, item in vars(_native).items() if isinstance(item, type)}
    for name, node in classes.items():
        bound_class = getattr(_native, name)
        methods = {item.name: item for item in node.body if isinstance(item, ast.FunctionDef)}
        bound_names = {key for key in vars(bound_class) if not key.startswith("__")}
        bound_names |= vars(bound_class).keys() & {"__enter__", "__exit__"}
        assert set(methods) - {"__init__"} == bound_names
        for method_name, method in methods.items():
            bound = getattr(bound_class, method_name)
            if not isinstance(bound, property):
                # pybind11 puts the signature on the first line of the docstring.
                parameters = re.findall(r"(?:\(|, )(\w+): ", bound.__doc__.splitlines()[0])
                assert parameters == [one.arg for one in method.args.args + method.args.kwonlyargs]


def test_manual_examples_type_check_and_run_twice(own_cluster: CliRunner) -> None:
    manual = (SOURCE_DIRECTORY / "docs" / "python.md").read_text()
    blocks = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    assert blocks
    (own_cluster.directory / "manual.py").write_text("\n".join(blocks))
    for arguments in (["-m", "mypy", "--strict", "manual.py"], ["manual.py"], ["manual.py"]):
        subprocess.run([sys.executable, *arguments], cwd=own_cluster.directory, check=True)
