"""Stands in for one rank of an ocean model: writes a year of one range of longitudes.

Usage: python write_tile.py RANK RANK_COUNT DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np
import xarray as xr

rank, rank_count, directory = int(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])
directory.mkdir(parents=True, exist_ok=True)
longitudes = np.array_split(np.arange(0.5, 360), rank_count)[rank]
for month in range(1, 13):
    tile = xr.Dataset(
        coords={
            "time": [np.datetime64(f"2020-{month:02}-15", "ns")],
            "depth": [5.0, 50.0, 150.0, 500.0],
            "lat": np.arange(-79.5, 80),
            "lon": longitudes,
        }
    )
    season = np.cos(2 * np.pi * (tile.time.dt.month - 8) / 12) * tile.lat / 20
    surface = season + 27 * np.cos(np.radians(tile.lat)) + np.sin(np.radians(tile.lon))
    temperature = surface * np.exp(-tile.depth / 800)
    tile["thetao"] = temperature.transpose("time", "depth", "lat", "lon").astype("f4")
    tile.thetao.attrs["units"] = "degC"
    tile.to_netcdf(directory / f"ocean-{month:02}.{rank}.nc", engine="h5netcdf")
