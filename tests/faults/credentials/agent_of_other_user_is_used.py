"""A task uses only an agent of its own user, or of the account that its configuration names.

Trigger: one account runs an agent, first for itself and then with `--all-users`. Another user downloads without
`agent_user`, with a third account as that, and with the account of the agent.
Expected: only the task that names the account of an agent for all users gets bytes from it. All outputs are correct.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness import recorder
from harness.downloads import publish_files, start_cluster
from harness.recorder import MIB, generate_bytes, wait_for_runs, wait_until
from harness.script import exit_with_verdict

AGENT_USER, TASK_USER = 4001, 4002

cluster, content = start_cluster(), generate_bytes(3 * MIB)
publish_files(cluster, "ocean@v1", {"a": content})
cluster.directory.chmod(0o777)
recorder.BINARY = shutil.copy(recorder.BINARY, cluster.directory / "cep")
reader_text = cluster.config.with_name("reader.toml").read_text()


def write_config(user, first_line):
    path = cluster.directory / f"{user}.toml"
    path.write_text(f"{first_line}\n{reader_text}")
    os.chown(path, user, user)
    return path


def build_prefix(user):
    return ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]


actual, expected = {}, {}
for options in ([], ["--all-users"]):
    command = [*build_prefix(AGENT_USER), recorder.BINARY, "agent", "--config", write_config(AGENT_USER, ""), *options]
    with subprocess.Popen(command) as agent:
        wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
        for named_user in (None, AGENT_USER + 100, AGENT_USER):
            cluster.config = write_config(TASK_USER, f'agent_user = "{named_user}"' if named_user else "")
            case = f"{named_user}{''.join(options)}"
            run = cluster.start_get("ocean@v1", case, content, prefix=build_prefix(TASK_USER))
            wait_for_runs([run], 60)
            actual[case] = (run.verify_output(), run.get_maximum("agent_bytes"))
            expected[case] = (True, len(content) if options and named_user == AGENT_USER else 0)
        agent.terminate()
exit_with_verdict(actual != expected, f"correctness and bytes from the agent: {actual}")
