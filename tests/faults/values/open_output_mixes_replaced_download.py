"""`open_output` must return one download or raise, while another process replaces it by another time step."""

import multiprocessing
import time

import cep
import numpy as np
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction

STEP_COUNT = 8
DURATION_S = 60
# An irregular selection, such as the wet columns of a basin.
COLUMNS = np.flatnonzero(np.random.default_rng(0).random(200) < 0.5)


def download_step(url, output, step):
    cep.download_dataset(url, "thetao", isel={"time": step, "x": COLUMNS}, output=output, overwrite=True)


def replace_download(url, output):
    while True:
        for step in (4, 3):
            download_step(url, output, step)


def find_violations():
    with start_cluster() as cluster:
        source, output = cluster.create_directory() / "ocean.nc", cluster.directory / "latest.bin"
        # Each value equals the index of its time step.
        values = np.arange(STEP_COUNT, dtype="f4")[:, None, None] * np.ones((200, 200), "f4")
        dataset = xr.Dataset({"thetao": (("time", "y", "x"), values)}, {"time": np.arange(STEP_COUNT)})
        dataset.to_netcdf(source, engine="scipy")
        url = f"cep://{cluster.create_version(source)}/ocean.nc"
        download_step(url, output, 3)
        target = cluster.directory / "other.bin" if IS_CONTROL else output
        writer = multiprocessing.get_context("spawn").Process(target=replace_download, args=(url, target))
        writer.start()
        try:
            deadline, read_count = time.monotonic() + DURATION_S, 0
            while time.monotonic() < deadline:
                assert writer.is_alive(), "the writer has exited"
                try:
                    with cep.open_output(output) as result:
                        step, actual = int(result.time), np.unique(result.thetao).tolist()
                except (ValueError, FileNotFoundError):
                    continue
                read_count += 1
                if actual != [step]:
                    yield f"read {read_count} has time={step}, but the values of step {actual}"
                    return
        finally:
            writer.kill()
            writer.join()


if __name__ == "__main__":
    run_reproduction(find_violations)
