"""The `cep` command."""

import os
import signal
import sys

from cep import _launcher, _native


def main() -> None:
    """Runs the command line of this process, and exits with its status."""
    # Python's handler would only set a flag, which the command never reads.
    if signal.getsignal(signal.SIGINT) is signal.default_int_handler:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
    status = _native.run_command(["cep", *sys.argv[1:]], sys.executable, _launcher.ARGUMENTS)
    # The command has flushed its output, and its remaining threads must not see Python finalize.
    os._exit(status)


if __name__ == "__main__":
    main()
