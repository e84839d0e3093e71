"""What a run records. Each process appends JSON lines to its own file.

All times are seconds of the monotonic clock, which the processes of one machine share.
"""

import dataclasses
import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

Outcome = Literal[
    "complete",
    "absent",  # The path or the version does not exist.
    "removed",  # The version was removed.
    "unavailable",  # Status 3 or `UnavailableError`.
    "retry",  # Status 4 or `RetryError`.
    "failed",  # `EIO`, 503 or an aborted response, which do not say which of the last three it is.
    "killed",  # By the check itself.
    "hung",  # Still running when the check ended.
    "error",  # Anything that is not documented.
]


class Range(NamedTuple):
    file: str
    start: int
    end: int


class File(NamedTuple):
    sha256: str
    length: int


class Part(NamedTuple):
    """Bytes of which at least `copy_count` of `holders` have a copy."""

    file: str
    start: int
    end: int
    holders: list[str]
    copy_count: int


@dataclass
class Version:
    """The content of a version, which is recorded before its publication."""

    name: str
    files: dict[str, File]
    parts: list[Part]
    # The NetCDF files or Zarr stores that have the array, as paths or globs, and its time steps.
    array_paths: list[str] = field(default_factory=list)
    step_count: int = 0
    # Whether automatic repair may have made copies beyond `parts`.
    is_repaired: bool = False

    def __post_init__(self) -> None:
        self.files = {name: File(*file) for name, file in self.files.items()}
        self.parts = [Part(*part) for part in self.parts]


@dataclass
class Read:
    """One call of a client, and its result."""

    host: str
    interface: str
    version: str
    kind: Literal["bytes", "tree", "listing", "array"]
    # Of the kind `bytes`: the result is their concatenation.
    ranges: list[Range] = field(default_factory=list)
    # Of the kind `array`: its path, and the first and the last but one of its selected rows.
    array_path: str = ""
    rows: tuple[int, int] = (0, 0)
    start_s: float = 0
    end_s: float = 0
    outcome: Outcome = "hung"
    error: str = ""
    # Of all that the client has got, also if the call then failed.
    sha256: str | None = None
    byte_count: int = 0
    # When new bytes arrived, or the client said that it is stalled or lacks ranges.
    activity_times_s: list[float] = field(default_factory=list)
    # Each report of unavailable ranges: its time, whether it is confirmed, and the ranges.
    reports: list[tuple[float, bool, list[Range]]] = field(default_factory=list)
    # The remaining fields are those of `cep get`. Runs with the same `output` follow each other.
    output: str = ""
    first_start_s: float | None = None
    resolved_version: str | None = None
    request_id: str | None = None
    acknowledged_s: float | None = None
    counters: dict[str, int] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.ranges = [Range(*item) for item in self.ranges]
        self.reports = [
            (time_s, is_confirmed, [Range(*item) for item in ranges])
            for time_s, is_confirmed, ranges in self.reports
        ]


@dataclass
class Command:
    """One run of a command that changes the catalog. `subject` is a version or a dataset."""

    verb: Literal["publish", "seal", "rm", "dataset"]
    subject: str
    start_s: float
    end_s: float
    status: int
    error: str = ""
    # The node that it needs, and the target of `cep dataset set`.
    node: str | None = None
    copy_count: int | None = None


@dataclass
class Catalog:
    """The answers of `cep ls` and `cep dataset ls`."""

    start_s: float
    end_s: float
    sealed_versions: list[str]
    latest_versions: list[str]
    copy_counts: dict[str, int]


@dataclass
class Status:
    """The bytes of each version that `cep status` or a scheduler's metrics call unavailable."""

    # `cep status`, or the name of the scheduler.
    source: str
    start_s: float
    end_s: float
    unavailable_bytes: dict[str, int]


@dataclass
class Audit:
    """The state after the last fault."""

    request_ids: list[str]
    below_target_bytes: int
    crashes: list[str] = field(default_factory=list)


@dataclass
class Fault:
    """`target` is a scheduler, a node, `agent`, or a host of clients.

    The pause of such a host is that of its mount and its gateway.
    """

    target: str
    action: Literal["kill", "terminate", "pause", "isolate"]
    start_s: float
    end_s: float


@dataclass
class Stall:
    """A time in which the machine has not run the check, or has not completed its `fsync`."""

    start_s: float
    end_s: float


Record = Version | Read | Command | Catalog | Status | Audit | Fault | Stall
RECORD_TYPES = {record_type.__name__: record_type for record_type in Record.__args__}


class RecordFile:
    """Threads may share it, since each record is one `write`."""

    def __init__(self, path: Path) -> None:
        self.descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def append_record(self, record: Record) -> None:
        line = json.dumps([type(record).__name__, dataclasses.asdict(record)])
        os.write(self.descriptor, f"{line}\n".encode())


def parse_record(line: str) -> Record:
    type_name, fields = json.loads(line)
    record: Record = RECORD_TYPES[type_name](**fields)
    return record


def load_records(directory: Path) -> list[Record]:
    paths = sorted(directory.glob("*.jsonl"))
    return [parse_record(line) for path in paths for line in path.read_text().splitlines()]
