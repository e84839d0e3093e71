"""Checks what each client has got against the promises."""

import itertools
from collections.abc import Iterator

from history import ELECTION_S, History, Violation, select_parts
from records import Part, Read, Version

REPORT_LIMIT_S = 30
# The mount and the gateway refuse a removed version after 10 s.
REMOVAL_LIMIT_S = 10
FILE_INTERFACES = ("mount", "gateway")
# A mount without `--wait-for-holders`.
WAITING_MOUNT = "mount, waiting"


def list_versions(history: History, read: Read) -> list[Version]:
    """A rerun of `cep get NAME@latest` keeps the version of its first run."""
    start_s = read.start_s if read.first_start_s is None else read.first_start_s
    return history.list_candidates(read.version, start_s, read.end_s)


def list_needed_parts(history: History, read: Read) -> list[Part]:
    if read.kind == "listing":
        return []
    versions = list_versions(history, read)
    return [x for v in versions for x in (select_parts(v, read.ranges) if read.ranges else v.parts)]


def check_content(history: History, read: Read) -> Iterator[Violation]:
    """Whatever a client has got is the selection, or for a failed call a prefix of it."""
    is_complete = read.outcome == "complete"
    requested_bytes = sum(end - start for _, start, end in read.ranges)
    must_be_whole = is_complete or (read.output and read.sha256)
    if must_be_whole and read.kind == "bytes" and read.byte_count != requested_bytes:
        yield Violation("exact coverage", f"{read.byte_count} of {requested_bytes} bytes", read)
    if is_complete and read.counters:
        covered_bytes = read.counters["received_bytes"] + read.counters["resumed_bytes"]
        if covered_bytes != read.counters["requested_bytes"]:
            yield Violation("exact coverage", f"the counters are {read.counters}", read)
    # `check_mirrors` has the output that an unfinished update leaves.
    has_result = read.byte_count or (read.kind != "bytes" and read.sha256)
    if is_complete or (has_result and read.interface != "get --update"):
        versions = list_versions(history, read)
        if is_complete and read.resolved_version:
            versions = [version for version in versions if version.name == read.resolved_version]
        expected = (history.store.compute_expected_sha256(read, version) for version in versions)
        if read.sha256 is None or read.sha256 not in expected:
            names = [version.name for version in versions]
            yield Violation("integrity", f"the result is that of none of {names}", read)


def check_outcome(history: History, read: Read) -> Iterator[Violation]:
    """Each failure has a cause that is documented for it. A fault of the agent is never one."""
    versions, period = list_versions(history, read), (read.start_s, read.end_s)
    is_removed = any(history.get_command_period("rm", x.name)[0] <= read.end_s for x in versions)
    is_open = not versions or history.get_command_period("seal", versions[0].name)[1] > read.start_s
    is_lost = any(history.may_be_lost(part, *period) for part in list_needed_parts(history, read))
    is_cut_off = history.is_isolated(read.host, *period) or history.may_lack_quorum(*period)
    lacks_file = any(x.file not in version.files for version in versions for x in read.ranges)
    is_justified = {
        "complete": True,
        "killed": True,
        # fsspec lists a removed version as an absent directory.
        "absent": is_open or lacks_file or (is_removed and read.interface == "fsspec find"),
        "removed": is_removed,
        "unavailable": is_lost,
        "retry": is_lost or is_cut_off,
        "failed": is_removed or ((is_lost or is_cut_off) and read.interface != WAITING_MOUNT),
    }
    if not is_justified.get(read.outcome):
        promises = {
            "absent": "a loss is no absence",
            "hung": "bounded silence",
            "error": "documented errors",
        }
        yield Violation(
            promises.get(read.outcome, "no false failure"), f"{read.outcome}: {read.error}", read
        )


def check_removal(history: History, read: Read) -> Iterator[Violation]:
    """A running Python client may still read the files that a removed version has shared."""
    removed_s = history.get_command_period("rm", read.version)[1]
    start_s = read.start_s if read.first_start_s is None else read.first_start_s
    if read.interface.startswith(FILE_INTERFACES):
        limit_s = REMOVAL_LIMIT_S + history.sum_stalls(removed_s, start_s)
        faults = history.list_faults(start_s - limit_s - ELECTION_S, start_s)
        has_leader = not any(x.target.startswith(("scheduler", read.host)) for x in faults)
        is_late = has_leader and start_s > removed_s + limit_s
    else:
        is_late = read.interface.startswith("get") and start_s > removed_s
    if is_late and (read.outcome == "complete" or read.byte_count):
        yield Violation("removal", f"read {start_s - removed_s:.1f} s after cep rm", read)


def find_clock_start(history: History, read: Read, parts: list[Part], time_s: float) -> float:
    """Returns when the 30 s of a report at `time_s` have started at the latest."""
    start_s = read.acknowledged_s or read.start_s
    if read.acknowledged_s is None:
        # The request has no acknowledgement before there is a leader.
        for fault in history.list_faults(read.start_s - ELECTION_S, time_s, "scheduler"):
            start_s = max(start_s, min(fault.start_s + ELECTION_S, read.start_s + 20))
    is_repaired = any(version.is_repaired for version in list_versions(history, read))
    targets = {read.host, *(node for part in parts for node in part.holders)}
    for fault in history.list_faults(start_s, time_s):
        if (fault.target, fault.action) == (read.host, "pause"):
            if read.interface.startswith(FILE_INTERFACES):
                start_s = max(start_s, fault.end_s)
        elif fault.target in targets or (is_repaired and fault.target.startswith("node")):
            start_s = max(start_s, fault.start_s)
    return start_s


def check_silence(history: History, read: Read) -> Iterator[Violation]:
    """No 30 s pass without bytes, a warning or the end of the call."""
    times_s = sorted([read.start_s, *read.activity_times_s, read.end_s])
    for start_s, end_s in itertools.pairwise(times_s):
        if end_s - start_s > REPORT_LIMIT_S:
            # `cep get` says that it is stalled, whatever the cause.
            if not read.interface.startswith("get"):
                parts = list_needed_parts(history, read)
                start_s = max(start_s, find_clock_start(history, read, parts, end_s))
            if end_s - start_s > REPORT_LIMIT_S + history.sum_stalls(start_s, end_s):
                yield Violation("bounded silence", f"silent for {end_s - start_s:.1f} s", read)


def check_reports(history: History, read: Read) -> Iterator[Violation]:
    """Reported bytes have no unimpaired holder, and `cep get` first reports each within 30 s."""
    versions = list_versions(history, read)
    versions = [x for x in versions if x.name == read.resolved_version] or versions
    reported_parts: list[Part] = []
    # A report of Python is the exception, which repeats a warning of any time during the call.
    is_prompt = read.interface.startswith("get")
    for time_s, is_confirmed, ranges in read.reports if len(versions) == 1 else []:
        period = (time_s if is_prompt else read.start_s, time_s)
        for part in select_parts(versions[0], ranges):
            is_cut_off = not is_confirmed and history.is_isolated(read.host, *period)
            if not is_cut_off and not history.may_be_lost(part, *period):
                yield Violation(
                    "no false report", f"{part} has a running holder at {time_s:.1f}", read
                )
                return
            if is_prompt and part not in reported_parts:
                reported_parts.append(part)
                start_s = find_clock_start(history, read, [part], time_s)
                if time_s - start_s > REPORT_LIMIT_S + history.sum_stalls(start_s, time_s):
                    yield Violation(
                        "bounded silence",
                        f"{part} is reported after {time_s - start_s:.1f} s",
                        read,
                    )
                    return


def check_reruns(history: History) -> Iterator[Violation]:
    """A rerun keeps the request ID and all durable bytes."""
    previous_runs: dict[tuple[str, float | None, str | None], list[Read]] = {}
    for read in (read for read in history.reads if read.output and read.counters):
        runs = previous_runs.setdefault(
            (read.output, read.first_start_s, read.resolved_version), []
        )
        durable_bytes = max((run.counters["durable_bytes"] for run in runs), default=0)
        if read.outcome == "complete" and read.counters["resumed_bytes"] < durable_bytes:
            yield Violation("no resend", f"{durable_bytes} bytes were durable", read)
        if read.request_id and any(run.request_id not in (None, read.request_id) for run in runs):
            yield Violation("durable requests", "the rerun has another request ID", read)
        runs.append(read)


def check_mirrors(history: History) -> Iterator[Violation]:
    """After each update, finished or not, a mirror has one whole version, and no older one."""
    indexes: dict[str, int] = {}
    for read in (read for read in history.reads if read.interface == "get --update"):
        if read.outcome == "hung" or (read.sha256 is None and read.output not in indexes):
            continue
        versions = history.list_candidates(read.version, 0, read.end_s)
        digests = [history.store.compute_expected_sha256(read, version) for version in versions]
        if read.sha256 in digests[indexes.get(read.output, 0) :]:
            indexes[read.output] = digests.index(read.sha256)
        else:
            yield Violation("mirror", "the output is absent, mixed or older than before", read)


def check_reads(history: History) -> Iterator[Violation]:
    for read in history.reads:
        for check in (check_content, check_outcome, check_removal, check_silence, check_reports):
            yield from check(history, read)
    yield from check_reruns(history)
    yield from check_mirrors(history)
