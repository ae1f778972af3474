#!/usr/bin/env bash
# Runs one latency, deploy, failover, job or cold-key case, and prints its main figures last.
#
#   benchmarks/failover.sh CASE [further flags of orgledger bench]
#
#   REPLICAS, KEYS, RATE  the size of the run (16 replicas, 80,000 keys, 6,000 writes/s)
#   KEY_SIZE_SCALE        the default of 1 preloads 32 GB, half of it request ids
#   DISTRIBUTION          of the writes over the keys (uniform)
#   WARM_UP, DURATION     override the times of the case
#   REPORT_FILE           keeps the JSON report
#   LAUNCHER, PRELOAD_DIRECTORY  see bench.sh
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
# Otherwise each of the JVMs would size its thread pools for the whole machine.
fleet=(--replicas "${REPLICAS:-16}" --keys "${KEYS:-80000}" --rate "${RATE:-6000}" --shards 2
  --key-size-scale "${KEY_SIZE_SCALE:-1}" --distribution "${DISTRIBUTION:-uniform}"
  --warm-up "${WARM_UP:-15s}"
  --replica-java-option=-XX:ActiveProcessorCount=2)
fault=("${fleet[@]}" --fault-after 5s)
deploy=("${fault[@]}" --duration "${DURATION:-130s}")
month_end=("${fleet[@]}" --meters 20 --job-window 0 --jobs-after 5s --fault-after 12s
  --duration "${DURATION:-75s}")

case ${1:-} in
  steady) flags=("${fleet[@]}" --duration "${DURATION:-30s}") ;;
  rolling-restart | rolling-replace) flags=("${deploy[@]}" --scenario "$1") ;;
  delayed-views)
    flags=("${deploy[@]}" --scenario rolling-restart --replica-flag=--max-view-delay-ms=5000)
    ;;
  kill | kill-third) flags=("${fault[@]}" --scenario "$1" --duration "${DURATION:-25s}") ;;
  pause | power-loss | partition | partition-peers | partition-store | partition-split)
    flags=("${fault[@]}" --scenario "$1" --fault-duration 10s --duration "${DURATION:-25s}")
    ;;
  zonal-outage | zonal-slow | zone-loss)
    flags=("${fault[@]}" --scenario "$1" --fault-duration 19s --duration "${DURATION:-25s}")
    ;;
  jobs) flags=("${fault[@]}" --job-window 40s --duration "${DURATION:-50s}") ;;
  jobs-kill) flags=("${fault[@]}" --job-window 10s --scenario kill --duration "${DURATION:-25s}") ;;
  jobs-at-once) flags=("${fault[@]}" --job-window 0 --duration "${DURATION:-25s}") ;;
  month-end) flags=("${month_end[@]}") ;;
  month-end-kill) flags=("${month_end[@]}" --scenario kill) ;;
  cold-key)
    flags=(--keys 400 --key-sizes extremes --cold --distribution sweep --rate 12 --reads 0
      --duplicates 0 --warm-up 5s --duration "${DURATION:-25s}")
    ;;
  *)
    echo "CASE must be steady, rolling-restart, rolling-replace, delayed-views, kill, kill-third," \
      "pause, power-loss, partition, partition-peers, partition-store, partition-split," \
      "zonal-outage, zonal-slow, zone-loss, jobs," \
      "jobs-kill, jobs-at-once, month-end, month-end-kill or cold-key, got '${1:-}'" >&2
    exit 2
    ;;
esac
case_name=$1
shift

report_file=${REPORT_FILE:-}
if [ -z "$report_file" ]; then
  report_file=$(mktemp)
  trap 'rm -f "$report_file"' EXIT
fi
: >"$report_file"
exit_code=0
"$root/benchmarks/bench.sh" "${flags[@]}" --json-file "$report_file" "$@" >&2 || exit_code=$?

# The first_second figures are those of the failed replicas' keys, and other_keys has the rest.
jq -r --arg case_name "$case_name" '
  def format_line(name):
    with_entries(select(.value != null)) | select(length > 0)
    | name + " " + (to_entries | map("\(.key)=\(.value)") | join(" "));
  ({case: $case_name, result, seals: .replicas.seals}
    + (.counters | {failed_writes, unavailable_answers, unknown_answers}) | format_line("run")),
  (.latency_ms | del(.generator_lag) | map_values(.p99) | format_line("p99_ms")),
  (.latency_ms | {write_p50: .write.p50, write_p99_99: .write.p99_99, write_max: .write.max,
    small_key_p50: .small_key.p50, large_key_p50: .large_key.p50} | format_line("latency_ms")),
  (.faults[] | select(.name != "deploy") | .first_second_ms // {} | {count, p50, p99, max}
    | format_line("first_second_ms")),
  (.faults[] | select(.name != "deploy") | .other_keys_first_second_ms // {} | {count, p50, p99, max}
    | format_line("other_keys_ms")),
  ((.replicas | {peak_heap_after_gc_mb, max_start_ms, max_drain_ms})
    + {server_cores: .cpu.server_cores} | format_line("replicas")),
  ({dollars_per_million_writes: .store.dollars_per_million_writes,
    peak_to_steady: .store_after_fault.peak_to_steady,
    head_puts_per_moved_key: .store_per_moved_key."heads.PUT",
    gets_per_moved_key: .store_per_moved_key.GET} | format_line("store")),
  (select(.deploy) | {restarts: .replicas.replaced,
    bracketed_writes: .latency_ms.bracketed_handoff.count} + .deploy | format_line("deploy")),
  "warning: " + .warnings[],
  "problem: " + .problems[]' "$report_file"
exit "$exit_code"
