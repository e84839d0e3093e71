"""`download_dataset` of a path that starts with `./` completes, but `open_output` cannot open it.

Trigger: the URL `NAME@VERSION/./a.nc`, as from the output of `find .`. `read_dataset` accepts it.
Failure: "lacks bytes of ./a.nc at offset 0; download it again", also after a new download.
CONTROL=1 omits the prefix.
"""

import cep
import xarray as xr
from harness.local_cluster import start_cluster
from harness.script import IS_CONTROL, run_reproduction


def find_violations():
    with start_cluster() as cluster:
        directory, output = cluster.create_directory(), cluster.create_directory() / "output"
        xr.Dataset({"thetao": ("x", [1.0, 2.0])}).to_netcdf(directory / "a.nc")
        url = f"{cluster.create_version(directory)}/{'' if IS_CONTROL else './'}a.nc"
        expected = cep.read_dataset(url)
        cep.download_dataset(url, output=output)
        try:
            assert cep.open_output(output).equals(expected)
        except cep.CepError as error:
            yield repr(error)


run_reproduction(find_violations)
