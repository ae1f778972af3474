#!/usr/bin/env bash
# Overloads a fleet of one-core replicas whose keys have the full sizes, with events that have
# properties, listings of entries, and clients that retry. Prints the main figures last.
#
#   benchmarks/overload.sh CASE [further flags of orgledger bench]
#
#   REPLICA_CPUS, SUPPORT_CPUS  a core for each replica, and those of the store and the generator
#   KEYS, RATE                  20,000 keys, and the writes/s outside a burst
#   BURST_FACTOR                the multiple of RATE in a burst (4)
#   DURATION                    the measured period (45s)
#   LAUNCHER, PRELOAD_DIRECTORY see bench.sh
#   REPORT_FILE                 keeps the JSON report
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
replica_cpus=${REPLICA_CPUS:-0:1:2:3:4}
support_cpus=${SUPPORT_CPUS:-5-7}
key_count=${KEYS:-20000}
flags=(--replicas "$(awk -F: '{ print NF }' <<<"$replica_cpus")" --replica-cpus "$replica_cpus"
  --store-cpus "$support_cpus" --generator-cpus "$support_cpus" --keys "$key_count" --meters 5
  --rate "${RATE:-10000}" --distribution uniform --batch 10 --property-bytes 400
  --listings 0.005 --backoff-ms 100 --warm-up 12s --fault-after 5s --duration "${DURATION:-45s}"
  --retry-timeout 30s)
burst=(--scenario burst --burst-factor "${BURST_FACTOR:-4}" --fault-duration 10s)
deploy=(--scenario rolling-restart --fault-duration 15s)

case ${1:-} in
  burst) flags+=("${burst[@]}") ;;
  cold-burst)
    flags+=("${burst[@]}" --active-keys $((key_count / 4)))
    ;;
  peak) flags+=(--saturate 6000) ;;
  starve) flags+=(--scenario starve) ;;
  deploy) flags+=("${deploy[@]}") ;;
  short-drains) flags+=("${deploy[@]}" --replica-flag=--drain-timeout=2) ;;
  *)
    echo "CASE must be peak, burst, cold-burst, starve, deploy or short-drains, got '${1:-}'" >&2
    exit 2
    ;;
esac
shift

report_file=${REPORT_FILE:-}
if [ -z "$report_file" ]; then
  report_file=$(mktemp)
  trap 'rm -f "$report_file"' EXIT
fi
: >"$report_file"
exit_code=0
"$root/benchmarks/bench.sh" "${flags[@]}" --json-file "$report_file" "$@" >&2 || exit_code=$?

jq -c '.counters, {result, write_ms: .latency_ms.write, writes, deploy},
  (.faults[] | {name, writes_per_second, recovery_s})' "$report_file"
exit "$exit_code"
