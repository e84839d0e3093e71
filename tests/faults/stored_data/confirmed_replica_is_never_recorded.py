"""A replica whose `publish` has exited with 0 is served, at the latest when its node has recorded it (docs/publishing.md).

Trigger: SIGTERM reaches `publish` during its second call, so it warns and exits with 0. The script retries with new versions until
that happens and the replica is unlisted after 3 s. 45 s later, the first holder dies.
Expected: the version is readable from the replica. CONTROL=1 sends no signal.
"""

import random
import time

from harness.recorder import MIB, generate_bytes
from harness.script import IS_CONTROL, run_reproduction
from harness.storage import start_cluster


def find_violations():
    cluster = start_cluster("a", "b")
    content, path = generate_bytes(MIB), cluster.directory / "replica"
    path.write_bytes(content)

    def is_listed(version):
        return version in [holding["name"] for holding in cluster.list_holdings("b")]

    for index in range(60):
        version = f"ocean@v{index}"
        cluster.publish_file(version, content, "a")
        process = cluster.start_command("publish", version, path, "--node", cluster.directory / "b", "--as=a")
        if IS_CONTROL:
            assert not process.wait()
            break
        while process.poll() is None and not any((cluster.directory / "b" / "versions").glob("*.pending")):
            pass
        time.sleep(random.random() * 0.01)
        process.terminate()
        output = "".join(process.communicate())
        if not process.returncode and "yet to record" in output:
            time.sleep(3)
            if not is_listed(version):
                print(f"attempt {index}: status 0: {output}")
                break
    else:
        return
    time.sleep(45)
    print("is_listed:", is_listed(version))
    cluster.stop_node("a")
    if status := cluster.download_file(version, content, 40):
        yield f"`cep get` has the status {status}, although node b has the replica"
        cluster.stop_node("b")
        cluster.start_node("b")
        print("after a restart of b:", cluster.download_file(version, content, 40))


run_reproduction(find_violations)
