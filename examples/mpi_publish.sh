#!/usr/bin/env bash
# Publishes one rank's tile of a float32 (depth, latitude, longitude) variable that an MPI job has
# written. Tiles are longitude bands, so the ranks' bytes interleave in every row.
#
# PATH has the size of the whole variable, with this rank's tile at its final offsets: a sparse file
# on the rank's local disk, or the file that all ranks wrote with MPI-IO. A node must run on each
# host. The version becomes readable only when `cep seal` has found every rank and every byte:
#
#   export CEP_CONFIG=~/.config/cep/publisher.toml
#   mpirun examples/mpi_publish.sh ocean@v1 /scratch/thetao.bin /var/lib/cep-node 50 360 720
#   cep seal ocean@v1 --expect-files 1
set -euo pipefail
version=$1 path=$2 node_directory=$3 depth_count=$4 latitude_count=$5 longitude_count=$6

rank=${OMPI_COMM_WORLD_RANK:-${PMI_RANK:-$SLURM_PROCID}}
rank_count=${OMPI_COMM_WORLD_SIZE:-${PMI_SIZE:-$SLURM_NTASKS}}
first_column=$((longitude_count * rank / rank_count))
end_column=$((longitude_count * (rank + 1) / rank_count))
row_bytes=$((longitude_count * 4))
row_count=$((depth_count * latitude_count))

# One CSV row describes the tile: offset, length, stride, count.
echo "$((first_column * 4)),$(((end_column - first_column) * 4)),$row_bytes,$row_count" |
    cep publish "$version" "$path" --node "$node_directory" --selection - \
        --file-size "$((row_count * row_bytes))" --part "$rank/$rank_count"
