"""The dependencies between the components of src/, as docs/architecture.md describes them."""

import re
from graphlib import TopologicalSorter
from pathlib import Path

ROOT = Path(__file__).parents[2]
COMPONENTS = list(ROOT.glob("src/*/*"))
GROUPS = {component.name: component.parent.name for component in COMPONENTS}
# The components of other groups that a group may include, besides those of `common`.
IMPORTS = {"capsule-cli": {"client", "services", "store"}}


def list_dependencies(component):
    text = "".join(path.read_text() for path in [*component.glob("*.h"), *component.glob("*.cc")])
    names = set(re.findall(r'#include "([\w.-]+)/', text)) - {"capsule"}
    if re.search(r'#include "capsule/(client|channel|endpoint)\.h', text):
        names.add("client")
    if '#include "capsule/services/' in text:
        names.add("services")
    return names - {component.name}


DEPENDENCIES = {component.name: list_dependencies(component) for component in COMPONENTS}


def test_components_have_unique_names_and_form_no_cycle():
    assert len(list(TopologicalSorter(DEPENDENCIES).static_order())) == len(COMPONENTS) > 20


def test_groups_include_only_their_imports():
    imports = {}
    for name, dependencies in DEPENDENCIES.items():
        for dependency in dependencies:
            if GROUPS[dependency] not in {GROUPS[name], "common"}:
                imports.setdefault(GROUPS[name], set()).add(dependency)
    assert imports == IMPORTS


def test_the_manual_lists_every_component():
    page = (ROOT / "docs/architecture.md").read_text()
    assert [name for name in GROUPS if f"`{name}`" not in page] == []
