"""Missing times that decode to cftime values."""

from pathlib import Path

import pytest
import xarray as xr
from local_cluster import LocalCluster
from test_file_order import publish_datasets

import cep


def publish_times(
    cluster: LocalCluster, dimension: str, missing: float, **attributes: object
) -> str:
    attributes = {"units": "days since 2000-01-01", "calendar": "noleap", **attributes}
    times = xr.Dataset({"time": (dimension, [0, missing, 30], attributes)})
    return publish_datasets(cluster, [times])


@pytest.mark.parametrize(
    ("missing", "attributes"),
    [
        (float("nan"), {}),
        (-9.0, {"_FillValue": -9.0}),
        (-9.0, {"missing_value": -9.0, "scale_factor": 2.0}),
        (float("nan"), {"calendar": "standard"}),
    ],
)
def test_missing_time_is_null(
    cluster: LocalCluster, tmp_path: Path, missing: float, attributes: dict[str, object]
) -> None:
    url = publish_times(cluster, "x", missing, **attributes)
    coder = xr.coders.CFDatetimeCoder(use_cftime=True)
    cep.download_dataset(url, output=tmp_path / "output", decode_times=coder)
    for result in cep.read_dataset(url, decode_times=coder), cep.open_output(tmp_path / "output"):
        assert result.time[1].isnull()
        assert result.time.isnull().values.tolist() == [False, True, False]
    assert cep.read_dataset(url, isel={"x": 1}, decode_times=coder).time.isnull()


def test_index_with_a_missing_time_is_refused(cluster: LocalCluster) -> None:
    url = publish_times(cluster, "time", -9.0, _FillValue=-9.0)
    with pytest.raises(cep.InvalidRequestError, match="'time' of .* has a missing time"):
        cep.read_dataset(url)
    assert cep.read_dataset(url, decode_times=False).time[1].isnull()
