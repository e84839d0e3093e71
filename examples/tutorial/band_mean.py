"""One task of a job array: the monthly mean temperature of one latitude band of the Atlantic."""

import os

import numpy as np

import cep

# Not SLURM_ARRAY_TASK_COUNT, which changes when only some tasks are submitted again.
BANDS = [(-60, -30), (-30, 0), (0, 30), (30, 60)]

task = int(os.environ["SLURM_ARRAY_TASK_ID"])
output = f"band-{task}.bin"
# A task that is preempted and requeued resumes this download.
cep.download_dataset(
    "cep://ocean@v1/ocean-*.nc",
    "thetao",
    sel={"depth": slice(0, 200), "lat": slice(*BANDS[task]), "lon": slice(290, 20)},
    output=output,
)
with cep.open_output(output) as band:
    weights = np.cos(np.radians(band.lat))
    mean = band.thetao.weighted(weights).mean(["depth", "lat", "lon"])
    mean.expand_dims(band=[task]).to_netcdf(f"mean-{task}.nc", engine="h5netcdf")
