"""What all clients share: the choice of a request, and the record of its result."""

import contextlib
import hashlib
import random
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Literal

from records import Outcome, Range, Read, RecordFile, Version, parse_record

from content import ROW_COUNT


class ReadError(Exception):
    """A documented failure of a read."""

    def __init__(self, outcome: Outcome, cause: object) -> None:
        super().__init__(str(cause))
        self.outcome = outcome


class Session:
    """One thread's sequence of reads."""

    def __init__(self, record_directory: Path, directory: Path, name: str, seed: int) -> None:
        # The directory of the host, and one for this session's outputs.
        self.host_directory, self.directory = directory, directory / name
        self.directory.mkdir()
        self.rng = random.Random(f"{seed} {directory.name} {name}")
        self.records = RecordFile(record_directory / f"{directory.name}-{name}.jsonl")
        self.operator_records = (record_directory / "operator.jsonl").open("rb")
        self.versions: dict[str, list[Version]] = {}
        self.current_read: Read | None = None

    def choose_version(self, *datasets: str) -> Version:
        """Returns a recent version, which may still be open or already removed."""
        for line in self.operator_records:
            if not line.endswith(b"\n"):
                self.operator_records.seek(-len(line), 1)
                break
            if line.startswith(b'["Version"'):
                version = parse_record(line.decode())
                assert isinstance(version, Version)
                self.versions.setdefault(version.name.split("@")[0], []).append(version)
        versions = self.versions[self.rng.choice(datasets)]
        return versions[-min(len(versions), self.rng.choice([1, 1, 1, 2, 2, 3, 4, 5, 6, 9]))]

    def choose_bytes(self, interface: str, maximum_bytes: int, allows_latest: bool = False) -> Read:
        """Returns a read of ascending, equally spaced ranges of one file, which may be absent."""
        version = self.choose_version("snapshot", "snapshot", "chain", "chain", "model", "kept")
        names = list(version.files)
        name = self.rng.choices(names, [version.files[x].length + 1000 for x in names])[0]
        version_name, file_length = version.name, version.files[name].length
        if version.name.startswith("chain@"):
            if allows_latest and self.rng.random() < 0.4:
                version_name, name = "chain@latest", "head.bin"
                file_length = version.files[name].length
            elif self.rng.random() < 0.1:
                name = f"raw/{version.step_count - 4}.bin"
        count = self.rng.choice([1, 1, 1, 2, 7])
        length = min(file_length, int(maximum_bytes ** self.rng.uniform(0.4, 1))) // count
        stride = self.rng.randint(length, file_length // count)
        start = self.rng.randint(0, file_length - stride * (count - 1) - length)
        starts = (start + index * stride for index in range(count))
        ranges = [Range(name, x, x + length) for x in starts] if length else [Range(name, 0, 1)]
        return Read(self.host_directory.name, interface, version_name, "bytes", ranges)

    def choose_whole_version(
        self, interface: str, kind: Literal["tree", "listing", "array"], allows_latest: bool = False
    ) -> Read:
        version = self.choose_version("chain", "model")
        read = Read(self.host_directory.name, interface, version.name, kind)
        if allows_latest and self.rng.random() < 0.4:
            read.version = f"{version.name.split('@')[0]}@latest"
        if kind == "array":
            first_row = self.rng.randrange(ROW_COUNT)
            read.rows = (first_row, self.rng.randint(first_row + 1, ROW_COUNT))
            read.array_path = self.rng.choice(version.array_paths)
        return read

    @contextlib.contextmanager
    def record_read(self, read: Read) -> Iterator[Read]:
        """Records `read` when the block ends. Any exception but `ReadError` is undocumented."""
        self.current_read, read.start_s = read, time.monotonic()
        try:
            yield read
            read.outcome = "complete"
        except ReadError as error:
            read.outcome, read.error = error.outcome, str(error)[:1000]
        except Exception as error:
            read.outcome, read.error = "error", repr(error)[:1000]
        self.current_read, read.end_s = None, time.monotonic()
        self.records.append_record(read)


def consume_blocks(read: Read, blocks: Iterable[bytes]) -> None:
    """Records the count and the hash of the bytes, also of those before an exception."""
    hasher = hashlib.sha256()
    read.sha256 = hasher.hexdigest()
    for block in blocks:
        hasher.update(block)
        read.byte_count, read.sha256 = read.byte_count + len(block), hasher.hexdigest()
        read.activity_times_s.append(round(time.monotonic(), 2))
