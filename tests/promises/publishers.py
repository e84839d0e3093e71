"""Creates and removes versions while the faults last, with the commands of the user guides."""

import itertools
import random
import signal
import subprocess
import time
from pathlib import Path
from typing import Literal

import netCDF4
import xarray as xr
from deployment import NODES, Deployment
from harness.recorder import BINARY, MIB, wait_until
from records import Command, Part, Version

from content import COLUMN_COUNT, ROW_COUNT, ContentStore, generate_step, list_files

RETAINED_VERSION_COUNT = 5
# The least target of the dataset `kept`, whose published files are deleted.
KEPT_COPY_COUNT = 2


def create_step(index: int) -> xr.Dataset:
    return xr.Dataset(
        {"thetao": (("time", "y", "x"), generate_step(index)[None])}, {"time": [index]}
    )


class Publisher:
    def __init__(self, deployment: Deployment, store: ContentStore, rng: random.Random) -> None:
        self.deployment, self.store, self.rng = deployment, store, rng

    def run_process(self, *arguments: object) -> tuple[int, str]:
        """Returns the status and the stderr of `cep`, which is sometimes killed."""
        command = [str(x) for x in (BINARY, "--config", self.deployment.cluster.config, *arguments)]
        timeout_s = 10 ** self.rng.uniform(-2.3, -0.5) if self.rng.random() < 0.3 else 170
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            assert timeout_s < 1, f"{command} hangs"
            return -signal.SIGKILL, ""
        return result.returncode, result.stderr

    def run_command(
        self,
        verb: Literal["publish", "seal", "rm", "dataset"],
        subject: str,
        *options: object,
        node: str | None = None,
        copy_count: int | None = None,
    ) -> int:
        """Repeats a command after the statuses that a fault can cause, and returns 0 or 2."""
        words = [verb, "set"] if verb == "dataset" else [verb]
        for _ in range(200):
            start_s = time.monotonic()
            status, error = self.run_process(*words, subject, *options)
            times_s = (start_s, time.monotonic())
            command = Command(verb, subject, *times_s, status, error, node, copy_count)
            self.deployment.records.append_record(command)
            if status in (0, 2):
                return status
            time.sleep(self.rng.uniform(0, 1))
        raise RuntimeError(f"cep {verb} {subject} keeps failing: {error}")

    def publish_path(self, version: str, path: Path, node: str, *options: object) -> int:
        node_option = f"--node={self.deployment.directory / node}"
        return self.run_command("publish", version, path, node_option, *options, node=node)

    def set_target(self, dataset: str, copy_count: int) -> None:
        options = [f"--copies={copy_count}", "--repair-after=2s"]
        self.run_command("dataset", dataset, *options, copy_count=copy_count)

    def seal_step(self, version: Version, path: Path, node: str, *options: object) -> None:
        """Publishes and seals `version`, and removes the oldest version of its dataset."""
        self.deployment.records.append_record(version)
        for _ in range(100):
            if self.publish_path(version.name, path, node, *options) == 0:
                # Readers then also find the version while it is open.
                time.sleep(self.rng.uniform(0, 0.5))
                if self.run_command("seal", version.name, node=node) == 0:
                    break
            time.sleep(1)
        else:
            raise RuntimeError(f"{version.name} cannot be sealed")
        dataset, step = version.name.split("@")
        if int(step) >= RETAINED_VERSION_COUNT:
            oldest_version = f"{dataset}@{int(step) - RETAINED_VERSION_COUNT}"
            self.run_command("rm", oldest_version, "--delete-pinned-copies")

    def create_directory(self, name: str) -> Path:
        directory = self.deployment.directory / "published" / name
        directory.mkdir(parents=True)
        return directory

    def add_files(
        self, version: Version, directory: Path, holders: list[str], copy_count: int
    ) -> None:
        """Adds the files of `directory` to `version`, in place of those with their names."""
        paths = list_files(directory)
        version.parts = [part for part in version.parts if part.file not in paths]
        for name, path in paths.items():
            version.files[name] = self.store.add_content(path.read_bytes())
            version.parts.append(Part(name, 0, version.files[name].length, holders, copy_count))

    def publish_snapshot(self) -> None:
        """Seals `snapshot@0`: one large file in unaligned parts, with one to three holders each."""
        directory, content = self.create_directory("snapshot"), self.rng.randbytes(96 * MIB + 1234)
        version = Version("snapshot@0", {"large.bin": self.store.add_content(content)}, [])
        boundaries = [0, *sorted(self.rng.sample(range(1, len(content)), 7)), len(content)]
        for start, end in itertools.pairwise(boundaries):
            holders = self.rng.sample(NODES, self.rng.choice([1, 1, 2, 3]))
            version.parts.append(Part("large.bin", start, end, holders, len(holders)))
            (directory / str(start)).write_bytes(content[start:end])
            for node in holders:
                options = ["--as=large.bin", f"--offset={start}", f"--file-size={len(content)}"]
                self.publish_path(version.name, directory / str(start), node, *options)
        self.deployment.records.append_record(version)
        self.run_command("seal", version.name)

    def publish_repaired_dataset(self) -> None:
        """Seals `kept@0`, and deletes its published files when repair has made two more copies."""
        directory, version = (
            self.create_directory("kept"),
            Version("kept@0", {}, [], is_repaired=True),
        )
        for index in range(12):
            (directory / f"{index}.bin").write_bytes(self.rng.randbytes(self.rng.randrange(1, MIB)))
        self.add_files(version, directory, NODES, KEPT_COPY_COUNT)
        self.set_target("kept", KEPT_COPY_COUNT + 1)
        self.seal_step(version, directory, NODES[0])
        wait_until(lambda: self.deployment.count_bytes_below_target() == 0, "repair")
        for path in list_files(directory).values():
            path.unlink()

    def vary_target(self) -> None:
        while not self.deployment.has_ended.wait(self.rng.uniform(1, 12)):
            self.set_target("kept", self.rng.randint(KEPT_COPY_COUNT, len(NODES) - 1))

    def run_chain(self, is_repaired: bool) -> None:
        """Each version of `chain` adds a NetCDF-4 file, and replaces, adds and removes others."""
        version = Version("", {}, [], ["day-*.nc"], is_repaired=is_repaired)
        if is_repaired:
            self.set_target("chain", 2)
        for step in itertools.count():
            directory, node = self.create_directory(f"chain-{step}"), self.rng.choice(NODES)
            encoding = {"thetao": {"zlib": True}}
            create_step(step).to_netcdf(
                directory / f"day-{step:03}.nc", engine="h5netcdf", encoding=encoding
            )
            (directory / "head.bin").write_bytes(self.rng.randbytes(MIB))
            (directory / "raw").mkdir()
            (directory / f"raw/{step}.bin").write_bytes(
                self.rng.randbytes(self.rng.randrange(1, 2 * MIB))
            )
            options = ["--parent=chain@latest"] if step else []
            if version.files.pop(removed_name := f"raw/{step - 3}.bin", None):
                version.parts = [part for part in version.parts if part.file != removed_name]
                options.append(f"--remove={removed_name}")
            version.name, version.step_count = f"chain@{step}", step + 1
            self.add_files(version, directory, [node], 1)
            self.seal_step(version, directory, node, *options)
            if self.deployment.has_ended.wait(self.rng.uniform(1, 8)):
                return

    def run_model(self) -> None:
        """Each version of `model` follows an append to a Zarr store, a NetCDF-3 file and a log."""
        directory, node = self.create_directory("model"), self.rng.choice(NODES)
        selection_path, published_times = directory.with_suffix(".csv"), dict[str, int]()
        for step in itertools.count():
            self.append_step(directory, step)
            version = Version(f"model@{step}", {}, [], ["store.zarr", "history.nc"], step + 1)
            self.add_files(version, directory, [node], 1)
            times = {name: path.stat().st_mtime_ns for name, path in list_files(directory).items()}
            options = ["--appendable", "--append-dim=time"]
            if step and self.rng.random() < 0.7:
                names = [name for name in times if times[name] != published_times.get(name)]
                selection_path.write_text(
                    "".join(f"{x},0,{version.files[x].length}\n" for x in names)
                )
                options += ["--parent=model@latest", f"--selection={selection_path}"]
            self.seal_step(version, directory, node, *options)
            published_times = times
            if self.deployment.has_ended.wait(self.rng.uniform(1, 8)):
                return

    def append_step(self, directory: Path, step: int) -> None:
        store = directory / "store.zarr"
        if step:
            create_step(step).to_zarr(store, append_dim="time", consolidated=False)
        else:
            encoding = {
                "thetao": {"chunks": (3, ROW_COUNT // 2, COLUMN_COUNT)},
                "time": {"chunks": (16,)},
            }
            create_step(step).to_zarr(store, encoding=encoding, consolidated=False)
        mode: Literal["a", "w"] = "a" if step else "w"
        with netCDF4.Dataset(directory / "history.nc", mode, format="NETCDF3_64BIT_OFFSET") as file:
            if not step:
                for dimension, size in {"time": None, "y": ROW_COUNT, "x": COLUMN_COUNT}.items():
                    file.createDimension(dimension, size)
                file.createVariable("thetao", "f4", ("time", "y", "x"))
            file["thetao"][step] = generate_step(step)
        with open(directory / "log.bin", "ab") as log:
            log.write(self.rng.randbytes(self.rng.randrange(1, 60_000)))
