"""An exception of a signal handler leaves no lock held."""

import gc
import itertools
import sys
import threading
from pathlib import Path
from types import FrameType

import numpy as np
import xarray as xr
from local_cluster import LocalCluster

import cep

MODULE_NAMES = ("cep._asyncio", "cep._fork", "cep._formats.netcdf4", "cep._storage", "threading")


def read_with_interrupt(reader: cep.DatasetReader, call_index: int) -> KeyboardInterrupt | None:
    """Raises at the start of one call of a function, where Python runs signal handlers."""
    counter = itertools.count()

    def trace_call(frame: FrameType, _event: str, _argument: object) -> None:
        frames = filter(None, (frame, frame.f_back))
        is_counted = any(item.f_globals.get("__name__") in MODULE_NAMES for item in frames)
        if is_counted and next(counter) == call_index:
            raise KeyboardInterrupt

    previous_function = sys.gettrace()
    try:
        # Python would ignore an exception in a finalizer that the collector runs.
        gc.disable()
        sys.settrace(trace_call)
        reader.read("v")
    except KeyboardInterrupt as error:
        return error
    finally:
        sys.settrace(previous_function)
        gc.enable()
    return None


def test_reader_works_after_an_interrupt_in_any_call(cluster: LocalCluster, tmp_path: Path) -> None:
    original = xr.Dataset({"v": ("x", np.arange(8.0))})
    original.to_netcdf(tmp_path / "a.nc", encoding={"v": {"zlib": True}})
    reader = cep.DatasetReader(f"{cluster.publish_path(tmp_path)}/a.nc")
    reader.read("v")
    # A notebook keeps the traceback, and with it each suspended generator.
    errors, results = [], []
    while error := read_with_interrupt(reader, len(errors)):
        errors.append(error)
        thread = threading.Thread(target=lambda: results.append(reader.read("v")), daemon=True)
        thread.start()
        thread.join(60)
        assert len(results) == len(errors)
        xr.testing.assert_equal(results[-1], original)
    assert len(errors) > 20
