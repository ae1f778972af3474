#!/usr/bin/env bash
# Compares the store cost of one 512 MB replica at 5,000 and at 20,000 active keys, and exits with 1
# if the second is more than twice the first. Both run at once, for 80 minutes.
#
#   benchmarks/key-count.sh [further flags of orgledger bench]
#
#   RATE               writes per second (375); each key is preloaded with a day of their ids
#   WARM_UP, DURATION  45m and 30m, which cover loads but few checkpoints; see `orgledger model --cost`
#   KEY_SIZE_SCALE     the default of 1 preloads 7 GB
#   LAUNCHER           see bench.sh
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
unset PRELOAD_DIRECTORY
export REPLICAS=1 RATE=${RATE:-375} WARM_UP=${WARM_UP:-45m} DURATION=${DURATION:-30m}

measure_cost() {
  local key_count=$1
  shift
  local flags=(--request-ids $((RATE * 86400 / key_count)) --data-dir "$work_directory/$key_count")
  export KEYS=$key_count
  # A preloaded head buffers no ids, and one in use 250 on average. Without them all states would fit.
  RATE=$((key_count * 250 / 125)) WARM_UP=5s DURATION=120s "$root/benchmarks/failover.sh" steady \
    "${flags[@]}" --latency none --batch 100 --replica-heap 1500m >&2
  REPORT_FILE=$work_directory/$key_count.json "$root/benchmarks/failover.sh" steady "${flags[@]}" "$@"
}

process_ids=()
for key_count in 5000 20000; do
  measure_cost "$key_count" "$@" >"$work_directory/$key_count.txt" &
  process_ids+=($!)
done
exit_code=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || exit_code=$?
done
for key_count in 5000 20000; do
  sed "s/^/keys=$key_count /" "$work_directory/$key_count.txt"
done
[ "$exit_code" -eq 0 ] || exit "$exit_code"

cost_ratio=$(jq -s 'map(.store.dollars_per_million_writes) | .[1] / .[0]' \
  "$work_directory/5000.json" "$work_directory/20000.json")
echo "cost_ratio=$cost_ratio"
jq -en "$cost_ratio <= 2" >/dev/null
