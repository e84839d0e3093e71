"""Serves the chaos checker's reads with one long-lived client, whose caches outlive the faults.

Each line of standard input is a request. Its answer has the form of the last line of
`cep get --json`. Logged warnings and the client's statistics precede it as that command's events.
The argument is the path of the configuration.
"""

import asyncio
import json
import logging
import re
import sys
import threading
import traceback
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import cep
from cep.filesystem import CepFileSystem

PROGRESS_INTERVAL_S = 0.25
OUTPUT_LOCK = threading.Lock()


def print_line(**fields: object) -> None:
    with OUTPUT_LOCK:
        print(json.dumps(fields), flush=True)


def describe_report(message: str, ranges: Iterable[cep.UnavailableRange]) -> dict[str, Any]:
    # A cause can follow the holders, and quotes a file name.
    holders = message.partition("holders:")[2].partition(";")[0]
    return {
        "nodes": re.findall(r'"([^"]+)"', holders),
        "unavailable": [entry._asdict() for entry in ranges],
    }


class WarningPrinter(logging.Handler):
    """Prints each logged stall or report as an event."""

    def emit(self, record: logging.LogRecord) -> None:
        message = record.getMessage()
        print(f"{record.created:.3f} {message}", file=sys.stderr)
        if hasattr(record, "ranges"):
            report = describe_report(message, record.ranges)
            print_line(event="unavailable", confirmed=vars(record)["confirmed"], **report)
        elif "stalled" in message:
            print_line(event="stalled", reason=message, nodes=[])


class ProgressPrinter(threading.Thread):
    """Prints what `client` receives from now on, until `is_stopped` is set."""

    def __init__(self, client: cep.Client, resumed_bytes: int) -> None:
        super().__init__(daemon=True)
        self._client, self._initial = client, client.get_statistics()
        self._resumed_bytes = resumed_bytes
        self.is_stopped = threading.Event()

    def count_bytes(self) -> dict[str, int]:
        current = self._client.get_statistics()
        return {
            "received_bytes": current.scheduled_bytes - self._initial.scheduled_bytes,
            "direct_wire_bytes": current.direct_wire_bytes - self._initial.direct_wire_bytes,
            "resumed_bytes": self._resumed_bytes,
        }

    def run(self) -> None:
        while not self.is_stopped.wait(PROGRESS_INTERVAL_S):
            print_line(event="progress", **self.count_bytes())


class Reader:
    def __init__(self, config_path: str) -> None:
        self._config_path = config_path
        self._client, self._filesystem = cep.Client(config_path), CepFileSystem(config=config_path)
        # What the failed downloads of each output have received.
        self._durable_bytes = Counter[str]()

    def _select_client(self, request: dict[str, Any]) -> cep.Client:
        if request["waits_for_holders"]:
            return cep.Client(self._config_path, wait_for_holders=600)
        return self._filesystem.client if request["method"] == "cat_ranges" else self._client

    def _write_output(self, client: cep.Client, request: dict[str, Any]) -> dict[str, int]:
        """Returns the byte counts that the call has returned."""
        path, output = request["path"], Path(request["output"])
        if request["waits_for_holders"] or request["method"] == "read_patterns":
            output.write_bytes(client.read_patterns(path, request["selection"]))
        elif request["method"] == "cat_ranges":
            starts, ends = zip(*request["ranges"], strict=True)
            paths = [path] * len(starts)
            parts = self._filesystem.cat_ranges(paths, list(starts), list(ends), on_error="raise")
            output.write_bytes(b"".join(parts))
        elif request["method"] == "stream":
            window, skip_bytes = request["stream"]["window_bytes"], request["stream"]["skip_bytes"]
            with output.open("wb") as file:
                file.writelines(
                    client.stream(path, request["selection"], window=window, skip_bytes=skip_bytes)
                )
        else:
            return client.download(path, output, patterns=request["selection"])._asdict()
        return {}

    def answer_request(self, request: dict[str, Any]) -> dict[str, Any]:
        client, output = self._select_client(request), request["output"]
        progress = ProgressPrinter(client, self._durable_bytes[output])
        progress.start()
        answer: dict[str, Any]
        try:
            answer = {"state": "complete", **self._write_output(client, request)}
        except cep.UnavailableError as error:
            answer = {"state": "unavailable", **describe_report(str(error), error.ranges)}
        except cep.RetryError as error:
            print(repr(error), file=sys.stderr)
            answer = {"state": "retry"}
            if error.ranges:
                answer |= describe_report(str(error), error.ranges)
        except OSError:  # Notably FileNotFoundError, which Zarr would turn into fill values.
            traceback.print_exc()
            answer = {"state": "error"}
        progress.is_stopped.set()
        progress.join()
        # The thread of the event loop may be logging a warning of this request.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), self._filesystem.loop).result()

        requested_bytes = sum(end - start for start, end in request["ranges"])
        # Only a complete download returns counts. The checker also compares the output's length.
        held_bytes = requested_bytes - sum(e["length"] for e in answer.get("unavailable", []))
        counts = {"requested_bytes": requested_bytes, "received_bytes": held_bytes}
        if request["method"] == "download":
            received_bytes = progress.count_bytes()["received_bytes"]
            self._durable_bytes[output] += received_bytes
            counts["received_bytes"] = received_bytes
            counts["resumed_bytes"] = max(held_bytes - received_bytes, 0)
            counts["durable_bytes"] = self._durable_bytes[output]
        if answer["state"] == "complete":
            del self._durable_bytes[output]
        return counts | answer


def main() -> None:
    logging.getLogger("cep").addHandler(WarningPrinter())
    reader = Reader(sys.argv[1])
    for line in sys.stdin:
        print_line(**reader.answer_request(json.loads(line)))


if __name__ == "__main__":
    main()
