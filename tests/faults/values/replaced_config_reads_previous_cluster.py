"""The dataset functions keep the cluster and credential that a configuration path had first.

Trigger: in one process, such as a notebook, `reader.toml` is replaced between two calls of
`cep.read_array(..., config="reader.toml")`: (1) by that of another cluster with its own `ocean@v1`,
(2) by a renewed credential, after the first one has expired.
Expected: each call uses the file that it names, as a new `cep.Client("reader.toml")` does.
Failure: (1) the values of the previous cluster's `ocean@v1`, without an error; (2) every call fails
until the process ends. The caller holds no client that it could recreate.
CONTROL=1 writes each new configuration to a new path.
"""

import shutil
import time

import cep
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def read_value(config):
    return int(cep.read_array("ocean@v1/a", 0, "u1", 1, 0, config=config))


def issue_credential(cluster, output, validity):
    [issuer] = cluster.cluster_directory.rglob("scheduler.toml")
    options = ["--role=reader", "--name=analyst", "--valid-for", validity, "--output", output, "--overwrite"]
    cluster.run_command("credential", "issue", *options, "--config", issuer)


def find_violations():
    with start_cluster() as first, start_cluster() as second:
        for value, cluster in enumerate((first, second), 1):
            (path := cluster.create_directory() / "a").write_bytes(bytes([value]))
            cluster.create_version(path)
        config = shutil.copy(first.config, first.directory / "reader.toml")
        assert read_value(config) == 1
        config = shutil.copy(second.config, first.directory / "second.toml" if IS_CONTROL else config)
        assert cep.Client(config).read("ocean@v1/a") == bytes([2])
        if (value := read_value(config)) != 2:
            yield f"config names the second cluster, but the value {value} is that of the first"

        issue_credential(first, config := first.directory / "analyst.toml", "5s")
        assert read_value(config) == 1
        time.sleep(7)
        issue_credential(first, config := first.directory / "renewed.toml" if IS_CONTROL else config, "1h")
        assert cep.Client(config).read("ocean@v1/a") == bytes([1])
        try:
            read_value(config)
        except cep.CepError as error:
            yield f"config has a valid credential, but the call raises {error!r}"


run_reproduction(find_violations)
