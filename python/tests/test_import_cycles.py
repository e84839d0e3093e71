"""No module of the package may import, directly or through others, a module that imports it."""

import ast
import gc
import graphlib
from collections.abc import Iterator
from importlib.util import resolve_name
from pathlib import Path

import pytest

import cep


def parse_source(source: str) -> ast.Module:
    """In Python 3.11, `ast.parse` raises `SystemError` if a finalizer calls it meanwhile."""
    gc.disable()
    try:
        return ast.parse(source)
    finally:
        gc.enable()


def iter_imported_names(source: str, package: str) -> Iterator[str]:
    """Yields the dotted names of all imports, also of those in functions and for type checkers."""
    for node in ast.walk(parse_source(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{module}.{alias.name}" for alias in node.names)


def check_no_cycle(directory: Path) -> None:
    """Raises `graphlib.CycleError`, with the names of the modules, if the package has a cycle."""
    imported_names = {}
    for file in sorted([*directory.rglob("*.py"), *directory.rglob("*.so")]):
        *package, file_name = file.relative_to(directory.parent).parts
        module = ".".join([*package, file_name.partition(".")[0]]).removesuffix(".__init__")
        source = file.read_text(encoding="utf-8") if file.suffix == ".py" else ""
        imported_names[module] = list(iter_imported_names(source, ".".join(package)))
    graph = {
        module: [name if name in imported_names else name.rpartition(".")[0] for name in names]
        for module, names in imported_names.items()
    }
    graphlib.TopologicalSorter(graph).prepare()


def test_package_has_no_import_cycle() -> None:
    check_no_cycle(Path(cep.__file__).parent)


@pytest.mark.parametrize(
    "statement", ["import p.a", "from p import a", "from .a import x", "def f(): from p import x"]
)
def test_cycle_is_found(tmp_path: Path, statement: str) -> None:
    package = tmp_path / "p"
    package.mkdir()
    (package / "__init__.py").write_text("from p.a import x")
    (package / "a.py").write_text("from p import b")
    (package / "b.py").write_text(statement)
    with pytest.raises(graphlib.CycleError):
        check_no_cycle(package)
