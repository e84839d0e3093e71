"""The engine `cep` of xarray. xarray imports this module whenever it lists its engines."""

# The options of `xarray.decode_cf` are passed through.
# ruff: noqa: ANN401

import sys
from collections.abc import Iterable, Mapping
from typing import Any

import xarray as xr
from xarray.backends import BackendEntrypoint

from cep._xarray_patches import bind_dask_names


class CepBackendEntrypoint(BackendEntrypoint):
    """Opens what `cep.read_dataset` reads, or a `cep.DatasetReader`. Values load on demand."""

    description = "NetCDF files and Zarr groups at cep:// URLs, and globs or lists of them"
    open_dataset_parameters = (
        "filename_or_obj",
        "concat_characters",
        "decode_coords",
        "decode_timedelta",
        "decode_times",
        "drop_variables",
        "mask_and_scale",
        "use_cftime",
    )

    def guess_can_open(self, filename_or_obj: object) -> bool:
        if isinstance(filename_or_obj, str):
            return filename_or_obj.startswith("cep://")
        module = sys.modules.get("cep.dataset")
        return module is not None and isinstance(filename_or_obj, module.DatasetReader)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        variables: str | Iterable[str] | None = None,
        sel: Mapping[str, Any] | None = None,
        isel: Mapping[str, Any] | None = None,
        method: str | None = None,
        tolerance: object = None,
        **options: Any,
    ) -> xr.Dataset:
        """Takes the arguments of `cep.read_dataset`. A reader already has the `options`."""
        from cep.dataset import DatasetReader, build_lazy_dataset, list_urls

        bind_dask_names()
        options = {name: value for name, value in options.items() if value is not None}
        selection = variables, sel, isel, method, tolerance
        if isinstance(filename_or_obj, DatasetReader):
            if options:
                raise TypeError(
                    f"{min(options)} is an argument of the DatasetReader; pass it there"
                )
            return build_lazy_dataset(filename_or_obj, *selection)
        urls = list_urls(filename_or_obj, "concat_dim" in options)
        reader = DatasetReader(urls, **options)
        try:
            dataset = build_lazy_dataset(reader, *selection)
        except BaseException:
            reader.close()
            raise
        dataset.set_close(reader.close)
        return dataset
