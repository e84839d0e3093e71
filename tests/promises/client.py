"""One process of clients, with a thread for each function of its group. It ends on SIGTERM.

Usage: client.py RECORD_DIRECTORY HOST_DIRECTORY SEED GROUP
"""

import importlib
import os
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

from session import Session

# A module is imported only by the processes that need it.
GROUP_MODULES = {
    "command": "command_clients",
    "files": "file_clients",
    "python": "python_clients",
    "fsspec": "python_clients",
    "xarray": "python_clients",
}
# After the last fault, the slowest download needs 40 s.
EXIT_TIMEOUT_S = 90


def repeat_reads(
    function: Callable[[Session], None], session: Session, has_ended: threading.Event
) -> None:
    try:
        while not has_ended.wait(session.rng.uniform(0, 0.6)):
            function(session)
    except Exception:
        traceback.print_exc()
        os._exit(2)


def run_group(record_directory: Path, host_directory: Path, seed: int, group: str) -> None:
    has_ended, threads = threading.Event(), {}
    signal.signal(signal.SIGTERM, lambda *_: has_ended.set())
    for index, function in enumerate(importlib.import_module(GROUP_MODULES[group]).GROUPS[group]):
        session = Session(record_directory, host_directory, f"{group}-{index}", seed)
        threads[session] = threading.Thread(
            target=repeat_reads, args=(function, session, has_ended)
        )
        threads[session].start()
    while not has_ended.is_set():
        time.sleep(0.2)
    deadline_s = time.monotonic() + EXIT_TIMEOUT_S
    for session, thread in threads.items():
        thread.join(max(0, deadline_s - time.monotonic()))
        if read := session.current_read:
            read.end_s = time.monotonic()
            session.records.append_record(read)
    os._exit(0)


if __name__ == "__main__":
    run_group(Path(sys.argv[1]), Path(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
