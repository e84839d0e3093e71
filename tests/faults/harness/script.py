"""The parameters and the exit status of a script."""

import os
import sys
import traceback

IS_CONTROL = os.environ.get("CONTROL") == "1"
PYTHON = os.environ.get("CEP_PYTHON", sys.executable)


def get_parameter(name, default):
    return type(default)(os.environ.get(name, default))


def exit_with_verdict(has_bug, description):
    print(f"BUG: {description}" if has_bug else "OK")
    sys.exit(1 if has_bug else 0)


def run_reproduction(find_violations):
    """Exit with 1 if `find_violations()` returns any, with 0 if none, and with 2 if it raises."""
    try:
        violations = list(find_violations())
    except BaseException:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("BUG:", violation)
    print(f"{len(violations)} violations")
    sys.exit(1 if violations else 0)
