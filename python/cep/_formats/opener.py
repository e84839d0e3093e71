"""Recognizes the format of each file of a dataset, and opens many files together."""

import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from cep._fork import CachedProperty
from cep._formats import EncodedArray, EncodedDataset, netcdf3
from cep._formats.hdf5_scan import SCAN_ERRORS, scan_file
from cep._native import Hdf5Scan
from cep._prefetch import PrefetchedFile, run_parsers
from cep._storage import ClusterStorage, Read, Storage, StorageFile, execute_reads
from cep.errors import CepError, InvalidRequestError

if TYPE_CHECKING:
    from cep._formats.netcdf4_series import SeriesOpener


class Batch(NamedTuple):
    datasets: list[EncodedDataset]
    cache_values: Callable[[Sequence[EncodedArray]], None] = lambda _: None
    """Loads those of the given arrays into memory for which that is faster than a later read."""


class Opener:
    """Opens the group `group_path` of one file after the other, each with its library."""

    batch_size = 1

    def __init__(self, storage: Storage, group_path: str) -> None:
        self._storage, self._group_path = storage, group_path
        self._netcdf3 = netcdf3.NetCdf3Opener(storage)

    @contextmanager
    def open_batch(self, urls: Sequence[str]) -> Iterator[Batch]:
        """A directory is a Zarr group, and any other file NetCDF. They stay open on exit."""
        datasets = [
            self._open_directory(url)
            if self._storage.get_size(url) is None
            else self._open_file(url, self._storage.open_file(url))
            for url in urls
        ]
        yield Batch(datasets)

    def _open_directory(self, url: str) -> EncodedDataset:
        from cep._formats.zarr import open_zarr

        return open_zarr(self._storage, url, self._group_path)

    def _open_file(self, url: str, file: StorageFile) -> EncodedDataset:
        if file.read(len(netcdf3.SIGNATURE)) != netcdf3.SIGNATURE:
            from cep._formats.netcdf4 import open_netcdf4

            return open_netcdf4(self._storage, url, file, self._group_path)
        if self._group_path:
            raise InvalidRequestError(
                f"{url} has no group {self._group_path!r}, because it is a NetCDF-3 file"
            )

        def read_range(offset: int, length: int) -> bytes:
            return file.fetch_range(offset, offset + length)

        dataset = self._netcdf3.open_file(url, read_range, file.size)
        # This opener reads what xarray reads for each file, which a download must record.
        dataset.structure = None
        return dataset


class BatchOpener(Opener):
    """Opens a batch of NetCDF files in a few round trips. Threads may share it."""

    batch_size = 256

    def __init__(self, storage: ClusterStorage, group_path: str) -> None:
        super().__init__(storage, group_path)
        self._cluster = storage
        # The blocks that a quarter of the files of the previous batch have needed.
        self._predicted_blocks = {0}

    @CachedProperty
    def _netcdf4(self) -> "SeriesOpener":
        from cep._formats.netcdf4_series import SeriesOpener

        return SeriesOpener(self._storage, self._group_path)

    @contextmanager
    def open_batch(self, urls: Sequence[str]) -> Iterator[Batch]:
        # Empty reads locate all files at once, so that `get_size` needs no request.
        execute_reads(self._storage, [Read(url, None, 0, 0) for url in urls])
        files = {
            url: PrefetchedFile(self._cluster, url, size)
            for url in urls
            if (size := self._storage.get_size(url)) is not None
        }
        for file in files.values():
            file.missing_blocks |= self._predicted_blocks
        parsers = [(file, partial(self._parse_file, file)) for file in files.values()]
        results = dict(zip(files, run_parsers(self._cluster, parsers), strict=True))
        datasets = []
        for url in urls:
            if url not in files:
                dataset = self._open_directory(url)
            elif isinstance(result := results[url], Hdf5Scan):
                dataset = self._netcdf4.open_file(files[url], result)
            else:
                dataset = result or self._open_file(url, files[url].open_file())
            dataset.release_handle()
            datasets.append(dataset)
        yield Batch(datasets, partial(self._cache_values, files))
        counts = Counter(index for file in files.values() for index in file.used_blocks)
        self._predicted_blocks = {0, *(i for i, count in counts.items() if 4 * count > len(files))}
        for file in files.values():
            file.drop_blocks()

    def _parse_file(self, file: PrefetchedFile) -> EncodedDataset | Hdf5Scan | None:
        """Returns None for a file that is left to `_open_file`, which also words the errors."""
        try:
            if file.read(0, len(netcdf3.SIGNATURE)) != netcdf3.SIGNATURE:
                return scan_file(file)
            if not self._group_path:
                prefix = file.blocks.get(0, b"")
                return self._netcdf3.open_file(file.url, file.read, file.size, prefix)
        except CepError:
            raise
        except SCAN_ERRORS:
            pass
        return None

    def _cache_values(
        self, files: Mapping[str, PrefetchedFile], arrays: Sequence[EncodedArray]
    ) -> None:
        arrays = [array for array in arrays if 0 not in array.shape]
        plans = run_parsers(self._cluster, [(files[a.url], a.plan_whole_read) for a in arrays])
        reads = [read for plan in plans if plan is not None for read in plan.reads]
        contents = [_get_cached_content(files[read.url], read) for read in reads]
        missing = [read for read, content in zip(reads, contents, strict=True) if content is None]
        fetched = iter(execute_reads(self._storage, missing))
        results = (next(fetched) if content is None else content for content in contents)
        for array, plan in zip(arrays, plans, strict=True):
            if plan is not None:
                values = plan.extract_values(list(itertools.islice(results, len(plan.reads))))
                array.cached_values = np.asarray(values, array.dtype)


def _get_cached_content(file: PrefetchedFile, read: Read) -> bytes | None:
    match read.patterns:
        case [[offset, length]]:
            return file.get_cached_range(offset, offset + length)
        case [[offset, length, stride, count]] if stride == length:
            return file.get_cached_range(offset, offset + length * count)
    return None
