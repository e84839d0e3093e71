"""The way to start another process that runs the `cep` command."""

import sys

from cep import _native

# Unlike `-m cep`, this never imports a module from the working directory.
ARGUMENTS = [
    "-c",
    "import sys; sys.path[:] = filter(None, sys.path); import cep.__main__ as m; m.main()",
]


def set_agent_command() -> None:
    """Makes `CEP_AGENT=start` use this package. An embedded interpreter may have no executable."""
    if sys.executable:
        _native.set_agent_command(sys.executable, ARGUMENTS)
