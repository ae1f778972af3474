#!/usr/bin/env bash
# Runs a command of fleet.sh for a small fleet whose machines are loopback addresses of this one.
#
#   benchmarks/fleet-rehearsal.sh DIRECTORY preload
#   benchmarks/fleet-rehearsal.sh DIRECTORY run SEED SCENARIO
set -euo pipefail

directory=$(realpath -m "${1:?usage: $0 DIRECTORY preload | DIRECTORY run SEED SCENARIO}")
export GENERATORS=${GENERATORS:-2} STORES=${STORES:-2} REPLICAS=${REPLICAS:-4} SPARES=${SPARES:-2}
export KEYS=${KEYS:-2000} KEY_SIZE_SCALE=${KEY_SIZE_SCALE:-0.05} RATE=${RATE:-400}
export RESTARTS=${RESTARTS:-3} STEADY_SECONDS=${STEADY_SECONDS:-5}
export HOST_FILE=$directory/hosts SECRET=rehearsal-secret
machine_count=$((GENERATORS + STORES + REPLICAS + SPARES + ${SHARED_MACHINES:-0} +
  ${ZONAL_MACHINES:-0}))
mkdir -p "$directory"
seq -f 127.0.1.%g "$machine_count" >"$HOST_FILE"

pids=()
trap 'kill "${pids[@]}"' INT TERM
for ((index = 0; index < machine_count; index++)); do
  MACHINE_INDEX=$index WORK_DIRECTORY=$directory/$index/work \
    RESULT_DIRECTORY=$directory/$index/results "$(dirname "$0")/fleet.sh" "${@:2}" &
  pids+=($!)
done
exit_code=0
for pid in "${pids[@]}"; do wait "$pid" || exit_code=$?; done
exit "$exit_code"
