"""Downloads a selection of a dataset as one resumable request, and opens such a download."""

# The options of `xarray.decode_cf` are passed through.
# ruff: noqa: ANN401

import glob
import hashlib
import os
import uuid
import weakref
from collections import OrderedDict
from collections.abc import Hashable, Iterable, Mapping
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from cep._arguments import (
    NativePattern,
    PathArgument,
    convert_patterns,
    expand_path,
    is_latest,
    split_url,
)
from cep._combination import open_combined_dataset
from cep._description import (
    FORMAT_VERSION,
    SUFFIX,
    DatasetSelection,
    Description,
    check_replaceable,
)
from cep._download_plan import DownloadPlan, PlanFile
from cep._files import expand_iterators
from cep._fork import ProcessLock
from cep._lazy import LazyArray, SelectedArray
from cep._packed import PackedOutput, read_index
from cep._recording import OutputStorage, RecordingStorage
from cep._tiles import plan_blocks
from cep.client import Client, Download
from cep.dataset import expand_urls, list_names, list_urls
from cep.errors import InvalidRequestError
from cep.filesystem import CepFileSystem, get_shared_filesystem

# Each open output has a descriptor. Beyond this count, the least recently read one is opened again.
_MAX_OPEN_COUNT = 128


def download_dataset(
    url: str | Iterable[str],
    variables: str | Iterable[str] | None = None,
    *,
    output: PathArgument,
    sel: Mapping[str, Any] | None = None,
    isel: Mapping[str, Any] | None = None,
    method: str | None = None,
    tolerance: object = None,
    group: str | None = None,
    concat_dim: str | None = None,
    share_index: bool | str | None = None,
    overwrite: bool = False,
    config: PathArgument | None = None,
    storage_options: Mapping[str, Any] | None = None,
    **decode_options: Any,
) -> Download:
    """Writes what `read_dataset` would transfer to `output`, for `open_output`.

    It is one scheduled request, like that of `cep get`. After a failure, the same call resumes.
    The other arguments are those of `read_dataset`, and all files must be in one version.

    Args:
        output: The file for the stored bytes. `output.index.json`, `output.dataset.json` and the
            state directory `output.cep/` appear beside it.
        overwrite: Whether to replace the output of another selection, or any other file.
    """
    filesystem, path = get_shared_filesystem(config, storage_options), expand_path(output)
    check_replaceable(Path(path + SUFFIX))
    items = list_urls(url, concat_dim is not None)
    names, indexers = list_names(variables), (sel, isel, method, tolerance)
    selection = DatasetSelection(
        items, group, concat_dim, share_index, expand_iterators(decode_options), names, {}
    )
    binding = filesystem.client.binding
    plan_file = PlanFile(path, [binding.get_authority(), selection, indexers])
    is_rerun = not overwrite and os.path.exists(f"{path}.cep/request")
    # `NAME@latest` or a glob of versions keeps its version only while its request is unfinished.
    versions = {split_url(item)[0] for item in items}
    may_change = any(is_latest(version) or glob.has_magic(version) for version in versions)
    try:
        stored_plan = plan_file.load_plan()
        if stored_plan and may_change:
            is_unfinished = binding.is_download_unfinished(*_build_query(stored_plan), path).wait()
            stored_plan = stored_plan if is_unfinished else None
        plan = stored_plan or _plan_download(filesystem, selection, indexers)
        _check_description(path, plan.description.selection, overwrite)
        # A state directory would make a file of the user look like an earlier output.
        if overwrite or not os.path.lexists(path) or os.path.isdir(f"{path}.cep"):
            plan_file.save_plan(plan)
        summary = _execute_plan(filesystem.client, plan, path, overwrite)
    except InvalidRequestError:
        plan_file.remove_plan()
        if not is_rerun:
            raise
        with suppress(InvalidRequestError):
            if earlier_plan := _plan_rerun(filesystem, selection, indexers, path, plan_file):
                return _execute_plan(filesystem.client, earlier_plan, path, overwrite)
        raise
    plan_file.remove_other_plans()
    return summary


def _plan_rerun(
    filesystem: CepFileSystem,
    selection: DatasetSelection,
    indexers: tuple[Any, Any, Any, Any],
    path: str,
    plan_file: PlanFile,
) -> DownloadPlan | None:
    """Returns the plan with which an earlier release has downloaded the same selection to `path`.

    Only a complete download is exempt from the checks that its release lacked.
    """
    stored_plans = list(plan_file.iter_other_plans())
    if os.path.lexists(path) and os.path.exists(path + SUFFIX):
        earlier = Description.parse_file(Path(path + SUFFIX))
        plan = _plan_download(filesystem, selection, indexers, earlier.format_version)
        if not plan.description.selection.equals(earlier.selection):
            return None
    elif os.path.lexists(path) or os.path.lexists(f"{path}.cep/payload"):
        plan = checked = _plan_download(filesystem, selection, indexers)
        if not stored_plans:
            # Format 1 has no stored plan, and may have placed the files differently.
            plan = _plan_download(filesystem, selection, indexers, stored_format=1)
            if plan.placements != checked.placements:
                return None
    else:
        return None
    # The read-ahead of a stored plan depends on which holders were running.
    resolved = plan.description.selection
    return next((p for p in stored_plans if p.description.selection.equals(resolved)), plan)


def _plan_download(
    filesystem: CepFileSystem,
    selection: DatasetSelection,
    indexers: tuple[Any, Any, Any, Any],
    stored_format: int | None = None,
) -> DownloadPlan:
    """Resolves the globs of `selection`, and `indexers`: `sel`, `isel`, `method`, `tolerance`."""
    urls = expand_urls(filesystem, selection.urls, selection.concat_dim is not None)
    version, *other_versions = sorted({split_url(item)[0] for item in urls})
    if other_versions:
        raise InvalidRequestError(
            f"a download reads one version, but url names {version} and {other_versions[0]}"
        )
    storage = RecordingStorage(filesystem.client)
    with open_combined_dataset(storage, replace(selection, urls=urls), stored_format) as combined:
        indexes = combined.find_indexes(selection.variables, *indexers)
        _, requests = combined.select_subset(selection.variables, indexes)
        for block in plan_blocks(list(requests.values())):
            if block.plan is not None:
                storage.reads += block.plan.reads
                if not block.plan.reads:
                    # Only reading such values shows where they lie.
                    block.plan.extract_values([])
        patterns = storage.build_selection()
    digest = storage.find_digests(urls)[version]
    resolved = replace(selection, urls=urls, indexes=indexes)
    description = Description(digest, resolved, storage.listing, stored_format or FORMAT_VERSION)
    arrays = (combined.arrays[name] for name in requests.keys() & combined.dataset.data_vars)
    placements = frozenset(
        (array.shape, index, tuple(bounds[0]))
        for array in arrays
        for index, bounds in zip(array.tiles.file_indexes, array.tiles.bounds.tolist(), strict=True)
    )
    return DownloadPlan(patterns, description, placements)


def _build_query(plan: DownloadPlan) -> tuple[str, list[tuple[str, list[NativePattern]]]]:
    """Returns the version of `plan`, and the patterns of each path."""
    version = split_url(plan.description.selection.urls[0])[0]
    return version, [(name, convert_patterns(items)) for name, items in plan.patterns.items()]


def _execute_plan(client: Client, plan: DownloadPlan, path: str, overwrite: bool) -> Download:
    version, patterns = _build_query(plan)
    summary = Download(*client.binding.download_patterns(version, patterns, path, overwrite).wait())
    if read_index(path)["digest"] != plan.description.digest:
        raise InvalidRequestError(
            f"version {version} has changed its digest since the first attempt to download {path}; "
            "repeat the call with overwrite=True"
        )
    plan.description.write_file(Path(path + SUFFIX))
    return summary


def open_output(path: PathArgument) -> xr.Dataset:
    """Returns the selection that `download_dataset` has written to `path`. It needs no cluster.

    The variables load on demand. They can be pickled and shared by threads, so `Dataset.chunk`
    turns them into dask arrays.
    """
    path = expand_path(path)
    handle = _get_handle(path, _hash_description(path), uuid.uuid4().hex)
    output = handle.open()
    dataset: xr.Dataset = output.subset.copy(deep=False)
    for name in output.requests:
        variable = dataset.variables[name]
        array = _OutputArray(handle, name, variable.shape, variable.dtype)
        # The same wrappers as in `xarray.open_dataset`, which keep assigned values.
        lazy_array: Any = LazyArray(array)
        writable_array = indexing.CopyOnWriteArray(lazy_array)
        variable.data = indexing.MemoryCachedArray(writable_array)  # type: ignore[no-untyped-call]
    dataset.set_close(handle.close)
    return dataset


class _Output(ExitStack):
    """An open download. `description_hash` tells whether another one has replaced it."""

    def __init__(self, path: str, description_hash: bytes) -> None:
        super().__init__()
        if _hash_description(path) != description_hash:
            raise InvalidRequestError(f"{path} has been replaced since it was opened")
        description, packed = Description.parse_file(Path(path + SUFFIX)), PackedOutput(path)
        if description.digest != packed.digest:
            raise InvalidRequestError(
                f"{path} and {path}{SUFFIX} belong to different versions; download it again"
            )
        try:
            storage, selection = OutputStorage(packed, description.listing), description.selection
            combined = self.enter_context(
                open_combined_dataset(storage, selection, description.format_version)
            )
            subset = combined.select_subset(selection.variables, selection.indexes)
        except InvalidRequestError:
            raise
        except (AttributeError, LookupError, OverflowError, TypeError, ValueError) as error:
            raise InvalidRequestError(
                f"cannot open {path} as {path}{SUFFIX} describes it: {error!r}"
            ) from error
        self.subset, self.requests = subset


class _OutputHandle:
    """Opens an output on demand. Its unpickled copies in one process are the same object.

    xarray's `CachingFileManager` takes global locks, which a forked process can inherit as held.
    """

    def __init__(self, path: str, description_hash: bytes, key: str) -> None:
        self._path, self._description_hash, self._key = path, description_hash, key
        self._lock = ProcessLock()
        weakref.finalize(self, _OPEN_OUTPUTS.pop, key, None)

    def __reduce__(self) -> tuple[Any, ...]:
        return _get_handle, (self._path, self._description_hash, self._key)

    def open(self) -> _Output:
        with self._lock.get_lock():
            output = _OPEN_OUTPUTS.get(self._key) or _Output(self._path, self._description_hash)
            _OPEN_OUTPUTS[self._key] = output
        # Another thread may have removed the entry. An evicted output ends with its last read.
        with suppress(KeyError):
            _OPEN_OUTPUTS.move_to_end(self._key)
            while len(_OPEN_OUTPUTS) > _MAX_OPEN_COUNT:
                _OPEN_OUTPUTS.popitem(last=False)
        return output

    def close(self) -> None:
        if (output := _OPEN_OUTPUTS.pop(self._key, None)) is not None:
            output.close()


_OPEN_OUTPUTS: OrderedDict[str, _Output] = OrderedDict()
_HANDLES: weakref.WeakValueDictionary[str, _OutputHandle] = weakref.WeakValueDictionary()


def _get_handle(path: str, description_hash: bytes, key: str) -> _OutputHandle:
    return _HANDLES.get(key) or _HANDLES.setdefault(key, _OutputHandle(path, description_hash, key))


class _OutputArray(BackendArray):
    """A variable of an output, which `handle` opens again in another process."""

    def __init__(
        self,
        handle: _OutputHandle,
        name: Hashable,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
    ) -> None:
        self._handle, self._name = handle, name
        self.shape, self.dtype = shape, dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        output = self._handle.open()
        return SelectedArray(*output.requests[self._name])[key]


def _hash_description(path: str) -> bytes:
    try:
        return hashlib.sha256(Path(path + SUFFIX).read_bytes()).digest()
    except FileNotFoundError:
        raise FileNotFoundError(
            f"{path}{SUFFIX} does not exist, so no call of download_dataset has completed {path}"
        ) from None


def _check_description(path: str, selection: DatasetSelection, overwrite: bool) -> None:
    """Protects an earlier download, which may have the same bytes but another selection."""
    # This fails for a decoding option that cannot be stored.
    selection.format_json()
    description_path = Path(path + SUFFIX)
    if overwrite or not description_path.exists():
        return
    earlier = Description.parse_file(description_path).selection
    if os.path.lexists(path) and not earlier.equals(selection):
        raise InvalidRequestError(
            f"{path} has another selection; pass overwrite=True to replace it"
        )
