"""Serves the chaos checker's reads with one long-lived client, whose caches outlive the faults.

Each line of standard input is a request. Its answer has the form of the last line of
`cep get --json`, and logged warnings precede it. The argument is the path of the configuration.
"""

import json
import logging
import re
import sys
import traceback
from pathlib import Path
from typing import Any

import cep
from cep.filesystem import CepFileSystem


class WarningPrinter(logging.Handler):
    """Prints each logged stall or report as an event."""

    def emit(self, record: logging.LogRecord) -> None:
        message = record.getMessage()
        print(message, file=sys.stderr)
        if "stalled" in message:
            print(json.dumps({"event": "stalled", "reason": message, "nodes": []}), flush=True)
        elif "unavailable" in message:
            print(json.dumps({"event": "logged_report"}), flush=True)


def write_output(client: cep.Client, filesystem: CepFileSystem, request: dict[str, Any]) -> None:
    path, output = request["path"], Path(request["output"])
    if request["waits_for_holders"]:
        waiting_client = cep.Client(sys.argv[1], wait_for_holders=600)
        output.write_bytes(waiting_client.read_patterns(path, request["selection"]))
    elif request["method"] == "cat_ranges":
        starts, ends = zip(*request["ranges"], strict=True)
        paths = [path] * len(starts)
        parts = filesystem.cat_ranges(paths, list(starts), list(ends), on_error="raise")
        output.write_bytes(b"".join(parts))
    elif request["method"] == "read_patterns":
        output.write_bytes(client.read_patterns(path, request["selection"]))
    elif request["method"] == "stream":
        window, skip_bytes = request["stream"]["window_bytes"], request["stream"]["skip_bytes"]
        with output.open("wb") as file:
            blocks = client.stream(path, request["selection"], window=window, skip_bytes=skip_bytes)
            file.writelines(blocks)
    else:
        client.download(path, output, patterns=request["selection"])


def answer_request(
    client: cep.Client, filesystem: CepFileSystem, request: dict[str, Any]
) -> dict[str, Any]:
    requested_bytes = sum(end - start for start, end in request["ranges"])
    state, unavailable, nodes = "complete", [], []
    try:
        write_output(client, filesystem, request)
    except cep.UnavailableError as error:
        state, unavailable = "unavailable", error.ranges
        nodes = re.findall(r'"([^"]+)"', str(error).partition("holders:")[2])
    except cep.RetryError:
        state = "retry"
    except OSError:  # Notably FileNotFoundError, which Zarr would turn into fill values.
        traceback.print_exc()
        state = "error"
    return {
        "state": state,
        "requested_bytes": requested_bytes,
        # The client has no such count. The checker compares the length of the output instead.
        "received_bytes": requested_bytes - sum(entry.length for entry in unavailable),
        "nodes": nodes,
        "unavailable": [entry._asdict() for entry in unavailable],
    }


def main() -> None:
    logging.getLogger("cep").addHandler(WarningPrinter())
    client, filesystem = cep.Client(sys.argv[1]), CepFileSystem(config=sys.argv[1])
    for line in sys.stdin:
        print(json.dumps(answer_request(client, filesystem, json.loads(line))), flush=True)


if __name__ == "__main__":
    main()
