"""The records of a run, and what they imply for the versions and the faults at each time."""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple, TypeVar

from records import (
    Audit,
    Catalog,
    Command,
    Fault,
    Part,
    Range,
    Read,
    Record,
    Stall,
    Status,
    Version,
)

from content import ContentStore

# A report is withdrawn within 10 s of a holder's return, and a restarted process needs a moment.
HOLDER_RECOVERY_S = 12
# A majority of the schedulers has a leader within 15 s.
ELECTION_S = 15
# A scheduler that has returned is not yet a voter.
CATCH_UP_S = 3

T = TypeVar("T")


class Violation(NamedTuple):
    promise: str
    description: str
    record: Record


def select_records(records: list[Record], record_type: type[T]) -> list[T]:
    return [record for record in records if isinstance(record, record_type)]


def get_dataset(version: str) -> str:
    return version.split("@")[0]


def select_parts(version: Version, ranges: list[Range]) -> list[Part]:
    return [
        part
        for part in version.parts
        if any(x.file == part.file and x.start < part.end and part.start < x.end for x in ranges)
    ]


class History:
    def __init__(self, records: list[Record], store: ContentStore) -> None:
        self.store = store
        # In the order of their seals within each dataset.
        self.versions = {version.name: version for version in select_records(records, Version)}
        self.reads = sorted(select_records(records, Read), key=lambda read: read.start_s)
        self.commands = select_records(records, Command)
        self.catalogs = select_records(records, Catalog)
        self.statuses = select_records(records, Status)
        self.audits = select_records(records, Audit)
        self.faults = select_records(records, Fault)
        self.stalls = select_records(records, Stall)
        self.command_periods: dict[tuple[str, str], tuple[float, float]] = {}
        for command in self.commands:
            start_s, end_s = self.get_command_period(command.verb, command.subject)
            # A repeated `cep rm` exits with 2 if a killed run has taken effect.
            if command.status == 0 or (command.verb, command.status) == ("rm", 2):
                end_s = min(end_s, command.end_s)
            self.command_periods[command.verb, command.subject] = (
                min(start_s, command.start_s),
                end_s,
            )

    def get_command_period(self, verb: str, version: str) -> tuple[float, float]:
        """Returns the earliest and the latest time at which a seal or removal took effect."""
        return self.command_periods.get((verb, version), (math.inf, math.inf))

    def list_candidates(self, name: str, start_s: float, end_s: float) -> list[Version]:
        """Returns the versions that `name` can have meant at some time in the period."""
        if not name.endswith("@latest"):
            return [self.versions[name]]
        candidates: list[Version] = []
        for version in self.versions.values():
            earliest_s, latest_s = self.get_command_period("seal", version.name)
            if get_dataset(version.name) == get_dataset(name) and earliest_s <= end_s:
                candidates = [version] if latest_s <= start_s else [*candidates, version]
        return candidates

    def list_faults(self, start_s: float, end_s: float, prefix: str = "") -> list[Fault]:
        """Returns the faults in the period whose target starts with `prefix`."""
        faults = (x for x in self.faults if x.start_s <= end_s and start_s <= x.end_s)
        return [fault for fault in faults if fault.target.startswith(prefix)]

    def is_impaired(self, target: str, start_s: float, end_s: float) -> bool:
        return any(x.target == target for x in self.list_faults(start_s - HOLDER_RECOVERY_S, end_s))

    def is_isolated(self, host: str, start_s: float, end_s: float) -> bool:
        faults = self.list_faults(start_s - HOLDER_RECOVERY_S, end_s, host)
        return any(fault.action == "isolate" for fault in faults)

    def may_be_lost(self, part: Part, start_s: float, end_s: float) -> bool:
        return (
            sum(self.is_impaired(node, start_s, end_s) for node in part.holders) >= part.copy_count
        )

    def list_quorum_losses(self) -> Iterator[tuple[float, float]]:
        """Yields the periods in which two schedulers were impaired, and the election after each."""
        for first, second in itertools.combinations(self.list_faults(0, math.inf, "scheduler"), 2):
            start_s, end_s = max(first.start_s, second.start_s), min(first.end_s, second.end_s)
            if first.target != second.target and start_s <= end_s + CATCH_UP_S:
                # A replica that restarts while another is down waits for that one.
                yield start_s, max(first.end_s, second.end_s) + ELECTION_S

    def may_lack_quorum(self, start_s: float, end_s: float) -> bool:
        return any(x <= end_s and start_s <= y for x, y in self.list_quorum_losses())

    def sum_stalls(self, start_s: float, end_s: float) -> float:
        """Returns the seconds of the period in which the machine stalled. No limit counts them."""
        return sum(max(0, min(end_s, x.end_s) - max(start_s, x.start_s)) for x in self.stalls)
