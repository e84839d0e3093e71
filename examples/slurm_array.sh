#!/usr/bin/env bash
#SBATCH --job-name=basin-mean
#SBATCH --array=0-3
#SBATCH --requeue
#
# Each array task fetches one latitude band of a float32 (depth, latitude, longitude) variable and
# prints its mean. The tasks may start before the model has sealed the snapshot.
#
#   export CEP_CONFIG=~/.config/cep/reader.toml
#   sbatch examples/slurm_array.sh ocean@v1 thetao.bin 50 360 720
set -euo pipefail
version=$1 file=$2 depth_count=$3 latitude_count=$4 longitude_count=$5

task=$SLURM_ARRAY_TASK_ID
first_row=$((latitude_count * task / SLURM_ARRAY_TASK_COUNT))
end_row=$((latitude_count * (task + 1) / SLURM_ARRAY_TASK_COUNT))
row_bytes=$((longitude_count * 4))
level_bytes=$((latitude_count * row_bytes))

analysis='
import array, os, statistics
with open(os.environ["CEP_OUTPUT"], "rb") as band:
    print("mean", statistics.fmean(array.array("f", band.read())))
'

# The output is in the submission directory, on shared storage, so a task that is requeued on
# another host resumes. With `exec`, Slurm's SIGTERM reaches cep, which saves its state. While the
# analysis runs, cep relays this band to other tasks.
exec cep get "$version" "$file" \
    --range "$((first_row * row_bytes)):$(((end_row - first_row) * row_bytes)):$level_bytes:$depth_count" \
    --output "band-$task.bin" --wait-for-version --timeout 2h --upload-limit 100MB \
    -- python3 -c "$analysis"
