#!/bin/bash
# Runs a workload with MACHINE_COUNT launchers on this machine, and checks their records.
# Each launcher has its own loopback address, in a private network namespace. Requires root.
#
# Usage: run_local.sh BINARY_DIRECTORY WORKLOAD.json NEW_DIRECTORY MACHINE_COUNT SETUP_SECONDS \
#            [OPTIONS OF `xtask fleet launch`]
set -euo pipefail

if [[ ${1:-} != --in-namespace ]]; then
    exec unshare --net bash "$0" --in-namespace "$@"
fi
binary_directory=$2 workload=$3 directory=$4 machine_count=$5 setup_seconds=$6
shift 6

ip link set lo up
mkdir "$directory"
for ((index = 0; index < machine_count; index++)); do
    echo "127.1.$((index / 250)).$((index % 250 + 1))"
done > "$directory/hosts.txt"
"$binary_directory/cep" init "$directory/config" \
    --scheduler=scheduler-{0=127.1.0.1,1=127.1.0.2,2=127.1.0.3}:7000 > /dev/null

start_time=$(($(date +%s) + setup_seconds))
for ((index = 0; index < machine_count; index++)); do
    "$binary_directory/xtask" fleet launch --hosts "$directory/hosts.txt" --index "$index" \
        --workload "$workload" --binary "$binary_directory/cep" \
        --config-directory "$directory/config" --data-directory "$directory/data/$index" \
        --output-directory "$directory/results/$index" --start-time "$start_time" "$@" &
done
wait
rm -r "$directory/data"
"$binary_directory/xtask" fleet report "$directory"/results/*
