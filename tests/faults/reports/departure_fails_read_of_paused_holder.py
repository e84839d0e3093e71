"""A read into memory must outlast a pause of its holder of 17 s, also if its client has recently lost its agent.

Trigger: the agent is killed during a Python read of 48 MiB, and 3 s later the holder is paused for 17 s. CONTROL=1 runs no
agent, and has the same pause.
Expected: the read returns its bytes, since the failure of an agent costs only time.
"""

import subprocess
import time

from harness.fleet import Fleet
from harness.recorder import MIB, wait_until
from harness.script import IS_CONTROL, PYTHON, exit_with_verdict

READ_BYTES = 48 * MIB
PROGRAM = """
import cep, sys
try:
    print(len(cep.Client(sys.argv[1]).read("ocean@v1/a")))
except cep.errors.RetryError as error:
    print(repr(error))
"""

fleet = Fleet(1, READ_BYTES)
host = fleet.add_host("16mbit", has_agent=not IS_CONTROL)
process = subprocess.Popen([*host.prefix, PYTHON, "-c", PROGRAM, fleet.cluster.config], stdout=subprocess.PIPE, text=True)
wait_until(lambda: host.read_counters()[0] > 6 * MIB, "bytes")
for name in fleet.agents:
    fleet.cluster.kill_server(name)
time.sleep(3)
assert process.poll() is None, "the read has ended before the pause"
fleet.pause_servers(fleet.holders, 17)
result = process.communicate(timeout=90)[0].strip()
assert process.returncode == 0, f"the reader exited with {process.returncode}"
exit_with_verdict(result != str(READ_BYTES), result)
