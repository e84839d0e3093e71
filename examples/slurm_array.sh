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
#
# A sixth argument sets another number of bands than 4. To repeat some tasks, change only `--array`:
#
#   sbatch --array=0-15 examples/slurm_array.sh ocean@v1 thetao.bin 50 360 720 16
#   sbatch --array=2,7 examples/slurm_array.sh ocean@v1 thetao.bin 50 360 720 16
set -euo pipefail
version=$1 file=$2 depth_count=$3 latitude_count=$4 longitude_count=$5
# Not SLURM_ARRAY_TASK_COUNT, which counts only the tasks of this submission.
band_count=${6:-4}

task=$SLURM_ARRAY_TASK_ID last_task=${SLURM_ARRAY_TASK_MAX:-$SLURM_ARRAY_TASK_ID}
if ((last_task >= band_count)); then
    echo "task $last_task is not below the band count $band_count, the sixth argument" >&2
    exit 2
fi
first_row=$((latitude_count * task / band_count))
end_row=$((latitude_count * (task + 1) / band_count))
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
    --output "band-$task.bin" --wait-for-version --wait-for-holders 10m --timeout 2h \
    --upload-limit 100MB \
    -- python3 -c "$analysis"
