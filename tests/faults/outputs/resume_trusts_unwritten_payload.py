"""Like `resume_trusts_failed_writeback.py`, with the journal on another disk.

There the fault can destroy the journal too, so that a rerun never looks at the payload's unwritten pages.
"""

import runpy
from pathlib import Path

from harness.recorder import Cluster

start_get = Cluster.start_get


def start_get_with_moved_journal(cluster, version, output, *arguments):
    state, journal = Path(f"{output}.cep"), cluster.directory / "journal"
    state.mkdir()
    # Without a payload, the first run would remove the link.
    (state / "payload").touch()
    journal.touch()
    (state / "journal").symlink_to(journal)
    return start_get(cluster, version, output, *arguments)


Cluster.start_get = start_get_with_moved_journal
runpy.run_path(str(Path(__file__).with_name("resume_trusts_failed_writeback.py")))
