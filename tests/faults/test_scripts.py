"""Runs each script of `index.tsv`. `README.md` has their conventions."""

import csv
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
BINARY = Path(os.environ.get("CEP_BINARY", DIRECTORY / "../../target/release/cep")).resolve()
TIMEOUT_S = 600
# Long scripts start first, so that a parallel run does not end with one.
SUITE_ORDER = ["idle", "extended", "default"]


class PromiseViolatedError(AssertionError):
    """A script has exited with 1. Any other failure is an error of the test."""


def build_parameter(row: dict[str, str]) -> object:
    is_strict = {"fixed": None, "open": True, "intermittent": False}[row["state"]]
    reason = f"bug {row['bug']} is a known issue"
    marks = [] if is_strict is None else [pytest.mark.xfail(raises=PromiseViolatedError, strict=is_strict, reason=reason)]
    marks += [pytest.mark.idle] if row["suite"] == "idle" else []
    return pytest.param(DIRECTORY / row["script"], id=Path(row["script"]).stem, marks=marks)


def list_parameters() -> list[object]:
    with open(DIRECTORY / "index.tsv") as file:
        rows = sorted(csv.DictReader(file, delimiter="\t"), key=lambda row: SUITE_ORDER.index(row["suite"]))
    return list(map(build_parameter, rows))


def has_privileges() -> bool:
    has_devices = all(os.access(path, os.W_OK) for path in ("/dev/fuse", "/dev/loop-control"))
    return has_devices and subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0


@pytest.mark.skipif(not has_privileges(), reason="needs root, with namespaces, FUSE and loop devices")
@pytest.mark.timeout(TIMEOUT_S + 60)
@pytest.mark.parametrize("script", list_parameters())
def test_script(script: Path) -> None:
    if script.name.startswith("upgrade_") and "CEP_OLD_BINARY" not in os.environ:
        pytest.skip("needs CEP_OLD_BINARY, a build of commit e2b03d5")
    # A background job inherits an ignored SIGINT, which would disable the triggers that send it.
    command = ["env", "--default-signal"]
    # Its own PID and mount namespaces keep a script from leaving processes or mounts.
    command += ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell is process 1, which ignores signals and reaps orphans.
    command += ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-B", str(DIRECTORY / "run_script.py"), str(script)]
    with tempfile.TemporaryDirectory(prefix="cep-fault-") as directory:
        os.chmod(directory, 0o755)
        variables = {"CEP_BINARY": str(BINARY), "CEP_PYTHON": sys.executable, "PYTHONPATH": str(DIRECTORY), "TMPDIR": directory}
        status = subprocess.run(
            command, env=os.environ | variables, stdin=subprocess.DEVNULL, timeout=TIMEOUT_S, start_new_session=True
        ).returncode
    if status == 1:
        raise PromiseViolatedError(f"{script.name} has observed its failure")
    assert status == 0, f"{script.name} could not arrange its trigger"
