"""The checks accept a correct record, and detect each violation in a doctored copy of it."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from catalog_checks import check_operations
from history import History
from read_checks import WAITING_MOUNT, check_reads
from records import (
    Audit,
    Catalog,
    Command,
    Fault,
    Part,
    Range,
    Read,
    Record,
    RecordFile,
    Stall,
    Status,
    Version,
    load_records,
)

from content import ContentStore, generate_step, hash_array, hash_bytes, hash_mapping

CONTENTS = {"run@0": b"0123456789", "run@1": b"abcdefghij"}
TREES = {name: hash_mapping({"a": hash_bytes(content)}) for name, content in CONTENTS.items()}
LOST_RANGES = [Range("a", 5, 10)]
Records = dict[str, Record]


def create_read(interface: str, start_s: float, content: bytes, **fields: Any) -> Read:  # noqa: ANN401
    read = Read("host", interface, "run@1", "bytes", [Range("a", 2, 8)], outcome="complete")
    read.start_s, read.end_s = start_s, start_s + 1
    read.sha256, read.byte_count = hash_bytes(content), len(content)
    return replace(read, **fields)


def create_counters(received_bytes: int, resumed_bytes: int) -> dict[str, int]:
    counters = {"received_bytes": received_bytes, "resumed_bytes": resumed_bytes}
    return counters | {"requested_bytes": 6, "durable_bytes": received_bytes + resumed_bytes}


def create_records(store: ContentStore) -> Records:
    """`run@1` is sealed at 21 s and `run@0` removed at 41 s. A holder is dead from 100 to 150 s."""
    parts = [Part("a", 0, 5, ["node-0", "node-1"], 2), Part("a", 5, 10, ["node-1"], 1)]
    records: Records = {
        name: Version(name, {"a": store.add_content(content)}, parts, step_count=2)
        for name, content in CONTENTS.items()
    }
    rerun: dict[str, Any] = {"output": "output", "first_start_s": 60, "request_id": "id"}
    whole: dict[str, Any] = {"kind": "tree", "ranges": [], "version": "run@latest"}
    update: dict[str, Any] = {**whole, "output": "mirror"}
    array = np.stack([generate_step(0), generate_step(1)])[:, 3:5]
    return records | {
        "seal 0": Command("seal", "run@0", 0, 1, 0),
        "seal 1": Command("seal", "run@1", 20, 21, 0, node="node-0"),
        "target": Command("dataset", "run", 25, 26, 0, copy_count=2),
        "removal": Command("rm", "run@0", 40, 41, 0),
        "catalog": Catalog(50, 51, ["run@1"], ["run@1"], {"run": 2}),
        "fault": Fault("node-1", "kill", 100, 150),
        "agent fault": Fault("agent", "kill", 59, 125),
        "leader fault": Fault("scheduler-0", "kill", 59, 63),
        "status": Status("scheduler-0", 120, 121, {"run@1": 5}),
        "audit": Audit(["id"], 0),
        "read": create_read("mount", 60, b"cdefgh"),
        "old read": create_read("mount", 45, b"234567", version="run@0"),
        "early read": create_read("mount", 10, b"", outcome="absent"),
        "latest": create_read("Client.read", 30, b"cdefgh", version="run@latest"),
        "listing": create_read("mount", 60, b"", kind="listing", sha256=hash_mapping({"a": 10})),
        "array": create_read(
            "xarray", 60, b"", kind="array", rows=(3, 5), sha256=hash_array(array)
        ),
        "killed": create_read(
            "get", 60, b"", outcome="killed", sha256=None, counters=create_counters(4, 0), **rerun
        ),
        "rerun": create_read("get", 62, b"cdefgh", counters=create_counters(2, 4), **rerun),
        "update 0": create_read("get --update", 10, b"", sha256=TREES["run@0"], **update),
        "update 1": create_read("get --update", 30, b"", sha256=TREES["run@1"], **update),
        "update 2": create_read(
            "get --update", 35, b"", sha256=TREES["run@1"], outcome="killed", **update
        ),
        "stream": create_read(
            "get --output -",
            90,
            b"cde",
            end_s=135,
            outcome="unavailable",
            acknowledged_s=90,
            activity_times_s=[110, 120],
            reports=[(120, True, LOST_RANGES)],
        ),
        "failed read": create_read("gateway", 110, b"", end_s=132, outcome="failed"),
        "waiting read": create_read(
            WAITING_MOUNT, 105, b"cdefgh", end_s=152, activity_times_s=[126, 146]
        ),
    }


def change_record(name: str, **fields: Any) -> Callable[[Records], None]:  # noqa: ANN401
    return lambda records: records.update({name: replace(records[name], **fields)})


DEFECTS = {
    "wrong byte": ("integrity", change_record("read", sha256=hash_bytes(b"cdefgX"))),
    "other version": ("integrity", change_record("read", sha256=hash_bytes(b"234567"))),
    "stale latest": ("integrity", change_record("latest", sha256=hash_bytes(b"234567"))),
    "future latest": ("integrity", change_record("latest", start_s=10, end_s=11)),
    "misnamed version": ("integrity", change_record("latest", resolved_version="run@0")),
    "wrong prefix": ("integrity", change_record("stream", sha256=hash_bytes(b"cdX"))),
    "wrong listing": ("integrity", change_record("listing", sha256=hash_mapping({"a": 9}))),
    "other rows": ("integrity", change_record("array", rows=(4, 6))),
    "short read": ("exact coverage", change_record("read", sha256=hash_bytes(b"c"), byte_count=1)),
    "overlap": ("exact coverage", change_record("rerun", counters=create_counters(3, 4))),
    "partial output": (
        "exact coverage",
        change_record("killed", sha256=hash_bytes(b"cd"), byte_count=2),
    ),
    "resend": ("no resend", change_record("rerun", counters=create_counters(3, 3))),
    "new request ID": ("durable requests", change_record("killed", request_id="other")),
    "lost request": ("durable requests", change_record("audit", request_ids=[])),
    "loss as absence": ("a loss is no absence", change_record("failed read", outcome="absent")),
    "stale absence": ("a loss is no absence", change_record("early read", start_s=22, end_s=23)),
    "failure of a minority": ("no false failure", change_record("read", outcome="retry")),
    "failure with a replica": (
        "no false failure",
        change_record("failed read", ranges=[Range("a", 0, 5)]),
    ),
    "false removal": ("no false failure", change_record("read", outcome="removed")),
    "failed seal": ("no false failure", change_record("seal 1", status=4)),
    "undocumented error": ("documented errors", change_record("read", outcome="error")),
    "replica is reported": (
        "no false report",
        change_record("stream", reports=[(120, True, [Range("a", 4, 10)])]),
    ),
    "early report": ("no false report", change_record("stream", reports=[(99, True, LOST_RANGES)])),
    "late report": ("bounded silence", change_record("stream", reports=[(131, True, LOST_RANGES)])),
    "silent stream": ("bounded silence", change_record("stream", activity_times_s=[121])),
    "late error": ("bounded silence", change_record("failed read", end_s=141)),
    "silent mount": ("bounded silence", change_record("waiting read", activity_times_s=[146])),
    "mount does not wait": (
        "no false failure",
        change_record("failed read", interface=WAITING_MOUNT),
    ),
    "hang": ("bounded silence", change_record("read", outcome="hung")),
    "read after removal": ("removal", change_record("old read", start_s=52, end_s=53)),
    "get after removal": ("removal", change_record("old read", interface="get")),
    "older mirror": ("mirror", change_record("update 2", sha256=TREES["run@0"])),
    "mixed mirror": ("mirror", change_record("update 2", sha256=hash_mapping({}))),
    "absent mirror": ("mirror", change_record("update 2", sha256=None)),
    "lost seal": ("catalog", change_record("catalog", sealed_versions=[])),
    "lost removal": ("catalog", change_record("catalog", sealed_versions=["run@0", "run@1"])),
    "stale alias": ("catalog", change_record("catalog", latest_versions=["run@0"])),
    "lost target": ("catalog", change_record("catalog", copy_counts={})),
    "hidden loss": ("status", change_record("status", unavailable_bytes={"run@1": 0})),
    "false loss": ("status", change_record("status", unavailable_bytes={"run@1": 10})),
    "slow status": ("status", change_record("status", end_s=124)),
    "panic": ("no crash", change_record("audit", crashes=["mount.log has a panic"])),
    "no repair": ("repair", change_record("audit", below_target_bytes=1)),
}


def find_violated_promises(directory: Path, *changes: Callable[[Records], None]) -> set[str]:
    store, file = ContentStore(directory / "content"), RecordFile(directory / "all.jsonl")
    records = create_records(store)
    for change in changes:
        change(records)
    for record in records.values():
        file.append_record(record)
    history = History(load_records(directory), store)
    return {violation.promise for violation in [*check_reads(history), *check_operations(history)]}


def test_correct_record_has_no_violation(tmp_path: Path) -> None:
    assert find_violated_promises(tmp_path) == set()


@pytest.mark.parametrize("defect", DEFECTS)
def test_defect_is_detected(tmp_path: Path, defect: str) -> None:
    promise, change = DEFECTS[defect]
    assert find_violated_promises(tmp_path, change) == {promise}


@pytest.mark.parametrize(("stall_s", "expected"), [(2, set()), (0.5, {"bounded silence"})])
def test_stall_extends_a_limit_by_its_duration(
    tmp_path: Path, stall_s: float, expected: set[str]
) -> None:
    def add_stall(records: Records) -> None:
        records["stall"] = Stall(115, 115 + stall_s)

    assert find_violated_promises(tmp_path, DEFECTS["late error"][1], add_stall) == expected
