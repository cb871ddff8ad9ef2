"""Rules for the layout of the repository."""

import re
import tomllib
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE_DIRECTORIES = ["bench", "examples", "include", "python", "src", "tests"]
MAX_LINE_COUNT = 450
IO_FREE_DIRECTORIES = [
    "authority",
    "ledger",
    "liveness",
    "request_handling",
    "scheduling",
    "isa",
    "membership",
    "memory",
    "pipeline",
    "placement",
]


def list_sources(directories):
    paths = [path for pattern in directories for path in ROOT.glob(f"{pattern}/**/*")]
    return [path for path in paths if path.suffix in {".cc", ".h", ".py"}]


def test_source_files_are_short():
    line_counts = {path: path.read_text().count("\n") for path in list_sources(SOURCE_DIRECTORIES)}
    assert len(line_counts) > 100
    assert {path: count for path, count in line_counts.items() if count > MAX_LINE_COUNT} == {}


def test_cores_do_no_io():
    pattern = re.compile(r"#include <(asio|grpc|sys/socket|fstream|thread|spdlog)|Clock::now")
    paths = list_sources(f"src/*/{name}" for name in IO_FREE_DIRECTORIES)
    assert {path.parent.name for path in paths} == set(IO_FREE_DIRECTORIES)
    assert [path for path in paths if pattern.search(path.read_text())] == []


def test_library_starts_threads_only_with_a_status():
    """These throw at a limit, and their threads take the program's signals. See base/thread.h."""
    pattern = re.compile(r"std::(j?thread\b(?!::)|async\b)|pthread_create")
    paths = list_sources(["src/libcapsule", "src/common/port", "python/native"])
    assert [path for path in paths if pattern.search(path.read_text())] == []


def test_public_headers_include_no_internal_header():
    for path in list_sources(["include"]):
        for name in re.findall(r'#include "(.*)"', path.read_text()):
            assert (ROOT / "include" / name).exists(), f"{path} includes {name}"


def test_using_declarations_are_used():
    """clang-tidy checks this only in a main file, which no source of a unity build is."""
    unused_names = []
    for path in list_sources(SOURCE_DIRECTORIES):
        text = path.read_text() if path.suffix == ".cc" else ""
        for name in re.findall(r"^using [\w:]+::(\w+);", text, re.MULTILINE):
            if len(re.findall(rf"\b{name}\b", text)) == 1:
                unused_names.append(f"{path}: {name}")
    assert unused_names == []


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_links_resolve():
    broken_links = []
    for page in [*ROOT.glob("*.md"), *ROOT.glob("docs/*.md"), *ROOT.glob("journal/**/*.md")]:
        for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {name}#{anchor}")
    assert broken_links == []


def test_safeguard_mutations_match_the_source():
    mutations = tomllib.loads((ROOT / "tests/safeguards/mutations.toml").read_text())
    for name, mutation in mutations.items():
        assert (ROOT / mutation["file"]).read_text().count(mutation["old"]) == 1, name
