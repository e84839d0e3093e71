"""Checks the commands of the operator, and what the catalog and the status have said."""

import signal
from collections.abc import Iterator

from history import ELECTION_S, History, Violation, get_dataset
from records import Catalog, Command, Status

STATUS_LIMIT_S = 3
# After this long, the leader knows that a node is dead.
DETECTION_S = 10


def check_command(history: History, command: Command) -> Iterator[Violation]:
    """A command fails only without a majority or without its own node, also for a child version."""
    period = (command.start_s, command.end_s)
    is_repeated_removal = (
        command.verb == "rm"
        and history.get_command_period("rm", command.subject)[0] < command.start_s
    )
    is_justified = (
        command.status in (0, -signal.SIGKILL)
        or (command.status == 4 and history.may_lack_quorum(*period))
        or (command.status == 2 and is_repeated_removal)
        or (command.node is not None and history.is_impaired(command.node, *period))
    )
    if not is_justified:
        yield Violation("no false failure", f"status {command.status}: {command.error}", command)


def list_possible_targets(history: History, dataset: str, catalog: Catalog) -> list[int | None]:
    targets: list[int | None] = [None]
    for command in history.commands:
        if (command.verb, command.subject) == (
            "dataset",
            dataset,
        ) and command.start_s <= catalog.end_s:
            is_applied = command.status == 0 and command.end_s <= catalog.start_s
            targets = [command.copy_count] if is_applied else [*targets, command.copy_count]
    return targets


def check_catalog(history: History, catalog: Catalog) -> Iterator[Violation]:
    """A listing shows every change that has returned before it, and none that has not begun."""
    for name in history.versions:
        seal_start_s, seal_end_s = history.get_command_period("seal", name)
        removal_start_s, removal_end_s = history.get_command_period("rm", name)
        if name in catalog.sealed_versions:
            if catalog.end_s < seal_start_s or removal_end_s < catalog.start_s:
                yield Violation("catalog", f"{name} is listed", catalog)
        elif seal_end_s < catalog.start_s and catalog.end_s < removal_start_s:
            yield Violation("catalog", f"{name} is not listed", catalog)
    for name in catalog.latest_versions:
        candidates = history.list_candidates(
            f"{get_dataset(name)}@latest", catalog.start_s, catalog.end_s
        )
        if name not in (version.name for version in candidates):
            yield Violation("catalog", f"{name} is not the latest version", catalog)
    for dataset in {command.subject for command in history.commands if command.verb == "dataset"}:
        if catalog.copy_counts.get(dataset) not in list_possible_targets(history, dataset, catalog):
            yield Violation("catalog", f"the target of {dataset} is wrong", catalog)


def check_status(history: History, status: Status) -> Iterator[Violation]:
    """Unavailable bytes are at least those that are certainly lost, and at most the possible."""
    period = (status.start_s, status.end_s)
    if status.end_s - status.start_s > STATUS_LIMIT_S + history.sum_stalls(*period):
        yield Violation("status", f"the answer took {status.end_s - status.start_s:.1f} s", status)
    has_stable_leader = not history.list_faults(
        status.start_s - ELECTION_S, status.end_s, "scheduler"
    )
    dead_nodes = {
        fault.target
        for fault in history.list_faults(*period)
        if has_stable_leader
        and fault.start_s + DETECTION_S < status.start_s
        and status.end_s < fault.end_s
    }
    for name, byte_count in status.unavailable_bytes.items():
        version = history.versions.get(name)
        if version is None or history.get_command_period("rm", name)[0] < status.end_s:
            continue
        maximum = sum(x.end - x.start for x in version.parts if history.may_be_lost(x, *period))
        lost_parts = [
            x for x in version.parts if dead_nodes >= {*x.holders} and not version.is_repaired
        ]
        minimum = sum(part.end - part.start for part in lost_parts)
        if not minimum <= byte_count <= maximum:
            description = (
                f"{name} has {byte_count} unavailable bytes; expected {minimum} to {maximum}"
            )
            yield Violation("status", description, status)
            return


def check_operations(history: History) -> Iterator[Violation]:
    for command in history.commands:
        yield from check_command(history, command)
    for catalog in history.catalogs:
        yield from check_catalog(history, catalog)
    for status in history.statuses:
        yield from check_status(history, status)
    for audit in history.audits:
        for crash in audit.crashes:
            yield Violation("no crash", crash, audit)
        if audit.below_target_bytes:
            yield Violation(
                "repair", f"{audit.below_target_bytes} bytes stay below their target", audit
            )
        request_ids = {None, *audit.request_ids}
        for read in history.reads:
            if read.request_id not in request_ids:
                yield Violation("durable requests", f"cep requests lacks {read.request_id}", read)
