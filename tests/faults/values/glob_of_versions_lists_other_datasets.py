"""A glob of versions fails once an unrelated dataset is restricted.

Expected: `cep://run@step-*/out.nc` reads only versions of `run`. CONTROL=1 leaves the dataset `private` public.
"""

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        for index, version in enumerate(["run@step-1", "run@step-2", "private@v1"]):
            source = cluster.create_directory()
            xr.Dataset({"tas": ("time", [float(index)])}, {"time": [index]}).to_netcdf(source / "out.nc")
            cluster.publish_path(version, source, 0)
            cluster.run_command("seal", version)
        config = cluster.directory / "bob.toml"
        cluster.run_command("credential", "issue", "--role=reader", "--name=bob", "--output", config)
        if not IS_CONTROL:
            cluster.run_command("dataset", "set", "private", "--readers", "none")
        assert cep.read_dataset([f"cep://run@step-{step}/out.nc" for step in (1, 2)], config=config).tas.size == 2
        try:
            assert cep.read_dataset("cep://run@step-*/out.nc", config=config).tas.size == 2
        except cep.CepError as error:
            yield f"the glob raises {error!r}"


run_reproduction(find_violations)
