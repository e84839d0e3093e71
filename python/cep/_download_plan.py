"""What a call of `download_dataset` transfers. It is stored, so that a rerun reads no metadata."""

import hashlib
import io
import pickle
from collections.abc import Iterator, Mapping
from contextlib import suppress
from importlib import metadata
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from cep._description import Description, format_json, parse_json, write_json

# Another release of one of these may need other bytes for the same selection.
_PACKAGE_NAMES = ("cep", "xarray", "h5netcdf", "h5py", "zarr")
# It increases when a plan gets a further check, which the stored ones have not passed.
_PLANNER_VERSION = 5


class DownloadPlan(NamedTuple):
    """The `patterns` of each path, and the description of their output."""

    patterns: dict[str, list[list[int]]]
    description: Description
    placements: frozenset[object] = frozenset()
    """Where the files of the data variables lie. It is not stored."""


class PlanFile:
    """The plan for `arguments` in the state directory of `output`. It is only a cache."""

    def __init__(self, output: str, arguments: object) -> None:
        self._directory, key = Path(f"{output}.cep"), _hash_arguments(arguments)
        self._path = None if key is None else self._directory / f"dataset-{key}.json"

    def load_plan(self) -> DownloadPlan | None:
        """Returns None if the file is absent or damaged."""
        return None if self._path is None else _parse_plan(self._path)

    def save_plan(self, plan: DownloadPlan) -> None:
        """Ignores errors of the file system, which the download itself reports."""
        if self._path is not None:
            text = format_json([plan.patterns, plan.description.get_fields()])
            with suppress(OSError):
                self._directory.mkdir(parents=True, exist_ok=True)
                write_json(self._path, [_hash_text(text), text])

    def remove_plan(self) -> None:
        """Also removes the state directory if that has nothing else."""
        if self._path is not None:
            with suppress(OSError):
                self._path.unlink()
                self._directory.rmdir()

    def _list_other_paths(self) -> list[Path]:
        return sorted(set(self._directory.glob(f"dataset-{'[0-9a-f]' * 64}.json")) - {self._path})

    def iter_other_plans(self) -> Iterator[DownloadPlan]:
        """Yields the intact plans of other arguments or releases."""
        return filter(None, map(_parse_plan, self._list_other_paths()))

    def remove_other_plans(self) -> None:
        for path in self._list_other_paths():
            with suppress(OSError):
                path.unlink()


def _parse_plan(path: Path) -> DownloadPlan | None:
    try:
        checksum, text = parse_json(path.read_bytes())
        if checksum != _hash_text(text):
            return None
        patterns, fields = parse_json(text)
        return DownloadPlan(patterns, Description.from_fields(fields))
    except (OSError, AttributeError, LookupError, TypeError, ValueError):
        return None


class _ValuePickler(pickle.Pickler):
    """Represents an array by its values, which a lazy one would load from elsewhere."""

    def reducer_override(self, value: object) -> Any:  # noqa: ANN401
        if isinstance(value, np.generic | np.ndarray | type):
            return NotImplemented
        if isinstance(value, Mapping):
            # `DataArray.coords` would be pickled as its array, whose values omit the coordinates.
            return dict, (list(value.items()),)
        if not hasattr(value, "__array__"):
            return NotImplemented
        return list, ([type(value).__name__, getattr(value, "dims", None), np.asarray(value)],)


def _hash_arguments(arguments: object) -> str | None:
    """Returns a key that only equal `arguments` share, or None if they cannot be pickled."""
    versions = [
        [package.version for package in metadata.distributions(name=name)]
        for name in _PACKAGE_NAMES
    ]
    pickler = _ValuePickler(content := io.BytesIO(), protocol=4)
    # Without the memo, the result does not depend on the identity of equal strings.
    pickler.fast = True
    try:
        pickler.dump([_PLANNER_VERSION, versions, arguments])
    except (pickle.PicklingError, AttributeError, RecursionError, TypeError, ValueError):
        return None
    return hashlib.sha256(content.getbuffer()).hexdigest()


def _hash_text(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()
