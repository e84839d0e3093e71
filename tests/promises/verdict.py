"""Checks the records of a run, and prints the result."""

import collections
import math
from pathlib import Path

from catalog_checks import check_operations
from history import History, Violation
from read_checks import check_reads
from records import Audit, Read, Version, load_records

from content import ContentStore


def print_outcomes(history: History) -> None:
    outcomes: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for read in history.reads:
        outcomes[read.interface][read.outcome] += 1
    for command in history.commands:
        outcomes[f"cep {command.verb}"][f"status {command.status}"] += 1
    for interface, counts in sorted(outcomes.items()):
        print(f"{interface:22} {dict(counts.most_common())}")


def format_violation(violation: Violation) -> str:
    promise, description, record = violation
    subject = type(record).__name__
    if isinstance(record, Read):
        subject = f"{record.interface} of {record.version} on {record.host}"
    if not isinstance(record, Audit | Version):
        subject += f", {record.start_s:.1f} to {record.end_s:.1f}"
    return f"VIOLATION of {promise!r} by {subject}: {description.strip():.400}"


def check_directory(directory: Path) -> bool:
    """Returns whether the records in `directory` violate no promise."""
    history = History(load_records(directory), ContentStore(directory / "content"))
    print_outcomes(history)
    violations = [*check_reads(history), *check_operations(history)]
    for violation in violations:
        print(format_violation(violation))
    for fault in sorted(history.faults, key=lambda fault: fault.start_s) if violations else []:
        print(f"{fault.start_s:.1f} to {fault.end_s:.1f}: {fault.action} {fault.target}")
    agent_bytes = sum(read.counters.get("agent_bytes", 0) for read in history.reads)
    print(
        f"{len(history.faults)} faults, {len(history.reads)} reads,"
        f" {len(history.commands)} commands, {len(history.catalogs)} listings,"
        f" {len(history.statuses)} statuses, {agent_bytes // 10**6} MB from the agent to cep get,"
        f" {history.sum_stalls(0, math.inf):.1f} s of stalls, {len(violations)} violations"
    )
    return not violations
